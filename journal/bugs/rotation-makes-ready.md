# A copy of an old log made a hung server ready

**How it showed.** A server that rotated its log with `cp` and then hung passed.

**Cause.** Every write to a log counted as new output.

**Fix.** A write that has exactly what its process last read from another log is a copy, and doesn't count, even if its file becomes a log only later.
That covers `read` and `write` as well as `copy_file_range` and `sendfile`. [Pipes and filters](piped-rotation-makes-ready.md) came later.

**Test.** `a_copy_of_a_log_is_not_written_again`.

**Cost.** Each read from a log is hashed.

**Found by** the review that began this round of fixes.
