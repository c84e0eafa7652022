# A hunt was charged for other users' jobs

**Found by:** an independent test of [the fix for looping seeds](fleet-hunt-ignores-core-time.md), which brought it.

**How it showed.** A sound hunt whose checker waited, on a worker that was busy with another sweep, ended with 4 at "0.1 of 3 core-s".

**Cause.** A worker shared out all its processor time evenly among its jobs.

**Fix.** Each run's own child is read once a second, with its guests and checkers.

**Test.** `a_hunt_whose_run_waits_is_not_charged_for_its_workers_other_jobs` in `tests/tests/workers/hunts.rs`.

**Cost.** A run's first quarter of a second is charged only by its result.
