# The share of CPython's cases that pass depended on the host's kernel

**How it showed.** On Linux 6.18, 114 cases passed only natively, so the share was 97%, and 98% is demanded.

**Cause.** The suite declares nine families and protocols of sockets `absent`, but only inside. That kernel has two of them, UDP-Lite and vsock, so it ran cases that were skipped inside.

**Fix.** The native run lacks the same nine, through a seccomp filter (`tests/programs/without_sockets.c`). The limit and the cases are unchanged. Tidelock still lacks these protocols, and the share doesn't count their cases on any machine.

**Test.** `cpython` and `cpython_counted` in `tests/tests/suites`, on a kernel with UDP-Lite.

**Cost.** Nothing outside the test.

**Found by:** CI on another kernel.
