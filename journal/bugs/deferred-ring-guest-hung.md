# The guest `io_uring_rings` hung on Linux 6.18

**How it showed.** Its native run never left `epoll_wait` on a ring with `IORING_SETUP_DEFER_TASKRUN`.

**Cause.** That kernel doesn't wake the wait when a read's deferred work becomes ready. Linux 6.1 and Tidelock do.

**Fix.** That one wait has a timeout of 2 s. If it expires natively, a recording from Debian's 6.1.0-61 stands in. If it expires inside, the test fails.

**Test.** `io_uring_rings`.

**Cost.** Nothing outside the test.

**Found by:** the conformance tests on another kernel.
