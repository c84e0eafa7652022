# The trap flag gave one `SIGTRAP`, and was then silently off (K27)

**How it showed.** A program that single-steps itself got one signal where Linux gives seven, and went on.

**Cause.** The shim clears the flag, and the signal's frame didn't show it.

**Fix.** The frame has it, as on Linux. A handler that clears it or jumps away works, and one that returns with it stops the run with `rt_sigreturn:single_step`. Stepping can't go on, since it would lead through trampolines and the shim.

**Test.** `a_program_that_single_steps_itself_is_stopped_by_name` in `processor.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K27), among the problems that were already recorded.
