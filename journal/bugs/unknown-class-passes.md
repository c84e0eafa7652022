# Open: a defect that Java logs only to a file passes if its class came from no file that we know

**How it showed.** A plugin that a class loader has defined from bytes fails an assertion. The server logs that to a file, exits with 1 and is restarted. The run passes, unless `logs` lists that file. An image of `jlink` is no better known.

**Cause.** [A stack is its writer's own](handler-logs-elsewhere.md) only if that has opened the innermost class as a `.class` or a `.java`, or in a `.jar`.

**Not yet tried.** The name could be sought in the process's memory, but a program that copies the stack has it there too. `tests/known_bugs/verdicts/unknown-class-passes` shows it.
