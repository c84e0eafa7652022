# Three things that the tests never compared

- The outside suites ran counted only by hand. `go_counted` and `cpython_counted` now run in CI.
- Each example's chaotic run was never replayed. It now is, on other workers and with `--disturb`.
- A signal handler that interrupts `count_in_fs`, in the fuzzer `random_threads`, writes its thread-local variables into `decoy`, which nothing read.
  Those bytes now go into the thread's history, so the point of the interruption is compared.

CI takes some minutes of processor time more.

Two more were left of K62:

- The check of the fix in `own-system.md` could exit with 0 or 1, and passed even if no run had failed before the fix. Now some must have, and the status must agree with the number of failures found.
  A wrapper that gives either false answer fails the test.
- The half of a test that needs AVX-512 was dropped where the processor lacks it. It is now a test of its own, which fails if a signal's frame doesn't restore those registers.
  On such a processor it requires that the guest doesn't pass. That branch has never been run.

**Found by** the review that began this round of fixes, for the two of K62. For the rest it is not recorded.
