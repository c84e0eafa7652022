# A defect passed under a restart policy if its mapped log was renamed, mostly binary or large

**How it showed.** A server stored the stack of its failed assertion in a mapped log, renamed that, and exited with 1. It was restarted, and the run passed. So it did if binary data or 64 MiB came first.

**Cause.** [Mapped logs](unheard-log-passes.md) were known by their paths, and their search was cut short to spare databases.

**Fix.** A log is followed wherever it moves. A file of which one writable mapping has at least half is searched whole, and pieces with no sign of a frame are skipped quickly. Among binary data a stack is new only if one of its frames or its exception is, since a database moves its records.
The old limits hold for a file that is mapped only for reading, though it could be made writable, as LMDB's and bbolt's are, and for one that is mapped in small parts. [That is still open](unrecognised-report-passes.md).

**A first attempt** compared only frames, and lost a log whose first name was removed after a `link`. It also searched all of a database for each process that mapped one page: 179 s of CPU in place of 0.2. An independent tester found all three.
The mending then took a stack for an old one if its log was mapped again, and larger, which another tester found.
To keep the first search's notes in every case then blamed a process for an old stack, as a third found, so they are kept only if a stack has been stored since.

**Tests.** `endings::a_mapped_log_may_be_renamed_binary_or_large` and `a_database_is_not_searched_whole_for_each_process_that_maps_a_page_of_it`.

**Cost.** Such a file's data is read when a process first maps it and when that exits, which takes about 1.2 s for each GB, or up to 8 s if words like those of a frame are everywhere. A program that stores a handled defect's stack in one, and later fails, [needs `harmless_reports`](handled-traceback-blamed.md).

**Found by:** not recorded.
