# A defect passed if a handler in Java logged it only to a file

**How it showed.** Under a `restart` policy, a handler of uncaught exceptions printed an `AssertionError` to a file and exited with 1. The run passed, unless `logs` listed that file.

**Cause.** A report on another descriptor counts only [if its writer has made it](panic-hook-hides-defect.md). Java's frames name classes, which are packed in archives, so its stack looked like a copy.

**Fix.** A stack is the writer's own if it has opened the innermost class that is not of Java's library: its file, its source, or a `.jar` that lists it. `printStackTrace` writes line by line, so the exception is held back until
that frame comes. Classes that come from anywhere else, such as an image of `jlink`, [are found in memory](unknown-class-passes.md).

**Test.** `endings::javas_defect_is_found_wherever_it_logs_its_stack`.

**Cost.** A process's archives are searched once for each such class. A server that logs a handled `NullPointerException` to a file and later exits needs `harmless_reports`, as it did with stdout.
So does one that logs `IllegalStateException: not the leader`, and exits two seconds later for a refused connection: [a slow handler looks the same](handled-traceback-blamed.md).

**Found by:** not recorded.
