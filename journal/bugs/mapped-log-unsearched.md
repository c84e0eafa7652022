# A defect passed under a restart policy if its mapped log was renamed, mostly binary or large

**How it showed.** A server stored the stack of its failed assertion in a mapped log, renamed that, and exited with 1. It was restarted, and the run passed. So it did if binary data or 64 MiB came first.

**Cause.** [Mapped logs](unheard-log-passes.md) were known by their paths, and their search was cut short to spare databases.

**Fix.** A log is followed wherever it moves. A file that is mapped as writable is searched whole, and pieces with no sign of a frame are skipped quickly. Among binary data a stack is new only if one of its frames or its exception is, since a database moves its records.
The old limits hold for a file that is mapped only for reading, though it could be made writable, as LMDB's and bbolt's are.

**A first attempt** compared only frames, and lost a log whose first name was removed after a `link`. An independent tester found both.

**Test.** `endings::a_mapped_log_may_be_renamed_binary_or_large`.

**Cost.** Such a file's data is read when a process first maps it and when that exits, which takes about 1.2 s for each GB. A program that stores a handled defect's stack in one, and later fails, [needs `harmless_reports`](handled-traceback-blamed.md).

**Found by:** not recorded.
