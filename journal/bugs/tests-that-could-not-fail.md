# Three things that the tests never compared

- The outside suites ran counted only by hand. `go_counted` and `cpython_counted` now run in CI.
- Each example's chaotic run was never replayed. It now is, on other workers and with `--disturb`.
- A signal handler that interrupts `count_in_fs`, in the fuzzer `random_threads`, writes its thread-local variables into `decoy`, which nothing read.
  Those bytes now go into the thread's history, so the point of the interruption is compared.

CI takes some minutes of processor time more.
