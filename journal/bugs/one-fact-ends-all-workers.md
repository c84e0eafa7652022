# One fact ended every worker for good

**How it showed.** A worker's result branched at 2^63 ns and had no trace. It was handed out as a repair, and each worker exited on a job that it couldn't parse.

**Cause.** Nothing checked a fact's values.

**Fix.** `Fact::check` refuses such a run at every commit, and a follower leaves it out of a ledger that has it. Nor is a run handed out that [nobody has ordered](worker-orders-runs.md).

**Test.** `a_run_that_no_job_can_name_is_refused_and_left_out` in `crates/ledger/src/tests/follower.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fleet's roles.
