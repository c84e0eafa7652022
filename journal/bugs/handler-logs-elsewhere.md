# Open: a defect passes if a handler in Java logs it only to a file

**How it showed.** Under a `restart` policy, a handler of uncaught exceptions prints an `AssertionError` to a file and exits with 1. The run passes, unless `logs` lists that file.

**Cause.** A report on another descriptor counts only [if its writer has made it](panic-hook-hides-defect.md). Java's frames name classes, which are packed in archives, so its stack looks like a copy.

**Not yet tried.** The names of the classes could be sought in the process's memory, or in the directories of the archives that it has opened. `tests/known_bugs/verdicts/handler-logs-elsewhere` shows it.
