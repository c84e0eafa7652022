# A guest that was killed for its memory was counted against the seed

**Found by:** an independent test of the fleet.

**How it showed.** One seed needed more memory than three small workers had. It was set aside, and a large worker didn't try it without `--retry`.

**Cause.** The error named no errno, and the control run was a small seed, which passed.

**Fix.** A guest's death from outside is `Error::GuestLost`, which is the machine's. So is the death of the run's own process while Linux's count of kills for memory rises. A run that passes its scenario's `memory_budget` is `OverBudget`, which stays the seed's.

**Test.** `a_guest_that_is_killed_from_outside_is_its_workers_failure` in `tests/tests/machines_trouble.rs`.

**Cost.** A seed that forks or grows without end is tried again by each later sweep.
