# A busy fleet never raced a stalled job

**How it showed.** A worker stalled with a seed of a short sweep, which then waited in silence for all of another user's long one.

**Cause.** Only a worker with nothing else to do raced. The stalled job also counted as its user's share, and so kept her other seeds waiting.

**Fix.** A sweep all of whose jobs are overdue gets one racer ahead of other sweeps, for its oldest job (`dispatch/src/race.rs`). A job counts as nobody's share if its worker had been stalled for a lease when it took it. To stop counting all overdue jobs as a share was rejected: a sweep of long runs would then take the whole fleet.

**Test.** `a_sweep_whose_workers_hang_does_not_wait_for_another_sweep` and `runs_that_are_merely_long_take_few_workers_from_another_sweep` in `sweep/src/tests/dispatch/recovery.rs`.

**Cost.** A sweep whose runs are all far longer than expected takes one more worker each time that their time doubles.

**Found by:** an independent test of the fleet.
