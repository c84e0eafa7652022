# The holes of a file that became a log were stored as output

**How it showed.** One rename wrote 300 MiB of zeros to the real disk.

**Cause.** All of a file that had been mapped or preallocated counted as data.

**Fix.** Only the pages that hold something are read, and pieces of zeros are left out.

**Test.** `the_holes_of_a_file_that_becomes_a_log_are_no_output` in `files.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
