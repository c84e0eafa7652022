# A bound file's old lines counted as output once it became a log

**How it showed.** A correct run failed for a line that no guest wrote.

**Cause.** A file that had been written at all was recorded whole when it got a listed name.

**Fix.** `log_copies.rs` keeps the ranges that are still as installed, and those are passed over.

**Test.** `what_a_file_came_with_is_not_output`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
