# A cancelled member of a chain hid the rest

**How it showed.** After a failed write, the requests behind an `fsync` with `IOSQE_CQE_SKIP_SUCCESS` got no completion, and a program waited for
ever.

**Cause.** Any member that broke the chain could silence it, also one that was only cancelled.

**Fix.** As in Linux's `io_fail_links`, a cancelled member loses that flag.

**Test.** `tests/guests/io_uring_corners.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
