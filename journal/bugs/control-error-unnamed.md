# An error in the control of naps looked like the run's own

**How it showed.** A daemon computes for ever once its job is done. The run never got that far, and failed for another reason. [Its control](daemon-job-slowed.md) did, and the error named a time
at which the run itself was still polling.

**Cause.** This control alone didn't go through `blame_control`.

**Fix.** The error says that it was in a control. As with every control, the seed then has no result.

**Test.** `an_error_that_only_the_control_meets_says_so` in `polling.rs`.

**Cost.** None.
