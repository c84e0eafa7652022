# `reverse-continue` passed over the last write

**How it showed.** It stopped at an older write if the process didn't run for 10 ms after the last one, as in a stalled `read` or a `recv`
with `MSG_WAITALL`.

**Cause.** A change is seen at the process's next halt, and the search's windows overlapped by only 10 ms.

**Fix.** Each window reaches to the first halt of the one after it. If the search starts where the process isn't halted, the watched bytes
are compared there too.

**Test.** `going_back_finds_a_write_after_which_the_process_long_did_not_run` in `tests/tests/debug.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
