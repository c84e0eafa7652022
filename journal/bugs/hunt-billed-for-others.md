# A hunt paid for other sweeps, and passed after a few runs

**How it showed.** A hunt that finds its bug on a fresh worker used up its `--core-time` in a handful of runs and exited with 0, once that worker had made another user's waiting seed, or had long been idle.

**Cause.** A worker added all the processor time that it had not billed yet to its next result, whoever's that was.

**Fix.** Each sweep has an account on a worker (`sweep/src/billing.rs`). It pays for its own runs that leave no record, and for the worker's own time only while it alone has work there. See [the design](../fleet-health.md).

**Test.** `a_hunt_is_not_charged_for_a_run_of_another_sweep_that_left_no_result` in `workers/hunts.rs`, and the unit test in `billing.rs`.

**Cost.** While two sweeps share a worker, neither pays for the storing, so a hunt may use that much more than it counts.

**Found by** an independent test of the fleet.
