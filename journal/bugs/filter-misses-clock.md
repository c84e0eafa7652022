# A `seccomp` filter never saw a read of the clock (K27)

**How it showed.** A filter that refuses `clock_gettime` had no effect, even on a direct call.

**Cause.** The five calls of the vDSO were let through by their numbers.

**Fix.** They are let through only when they come from the vDSO, and aren't for a clock of CPU time, for which Linux's vDSO makes a real call.

**Test.** The conformance guest `task_seccomp.c`.

**Cost.** On a host that has a filter, reads of the clock take the ordinary path through the kernel.

**Found by** the review that began this round of fixes (K27), among the problems that were already recorded.
