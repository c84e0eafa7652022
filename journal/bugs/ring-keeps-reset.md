# A ring's `MSG_WAITALL` left a reset for the next call, which Linux forgets

**How it showed.** After a receive that a reset had cut short, the next gave `ECONNRESET` here and a clean end on Linux. So a program that takes a truncated stream for whole would pass.

**Cause.** A ring followed the rule of `recv`. Linux's tries again, meets the error, and reports the bytes so far.

**Fix.** The error is taken. A peek that would wait for all stops the run by name, since Linux repeats the same bytes until the buffer is full.

**Test.** `cut_short` in `tests/guests/io_uring_sockets.c`, and `a_peek_that_has_to_wait_for_the_rest_stops_the_run`.

**Cost.** Nothing.

**Found by:** not recorded.
