# A sweep whose seeds were only stopped exited with 1

**How it showed.** Each seed met an unsupported syscall. `run` and `hunt` exited with 3, and `sweep` with 1, which says that the programs failed.

**Found by** an independent tester of the commands that users run.

**Cause.** Only the hunt told a named error from a failure.

**Fix** (`sweeping/findings.rs`). One rule serves both. Any seed that has failed still gives 1.

**Test.** `a_sweep_that_only_meets_a_named_error_says_so_by_its_status` in `tests/tests/hunt.rs`.

**Cost.** A script that takes only 1 for a sweep that didn't pass must take 3 too.
