# A defect that Java logged only to a file passed if its class came from no file that we know

**How it showed.** A plugin that a class loader had defined from bytes failed an assertion. The server logged that to a file, exited with 1 and was restarted. The run passed, unless `logs` listed that file.

**Cause.** [A stack was its writer's own](handler-logs-elsewhere.md) only if that had opened the innermost class as a `.class` or a `.java`, or in a `.jar`.

**Fix.** Any other stack is kept until the process ends, and is its own if it has loaded that class. HotSpot has the name of such a class in its table of symbols, after a length of two bytes with the low one first.
A text, a string and a class file have something else there, so a program that only copies the stack is not blamed. [Older versions may differ](packed-report-passes.md).

**Test.** `endings::a_class_from_no_known_file_is_its_loaders_own`.

**Cost.** A process that has logged such a stack has its private mappings of up to 256 MiB searched once, as it ends.

**Found by:** not recorded.
