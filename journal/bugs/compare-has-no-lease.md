# `compare` ordered its runs with a lease of zero

**How it showed.** On a fleet, each of its runs was begun on one idle worker after another. With `--end-with-submitter` it never finished.

**Cause.** `sweep`, `hunt` and `compare` each built a policy, and the default had no lease.

**Fix.** All three begin with `SessionOptions::policy`, and the default lease is 10 s. A lease under 1 s, in a stored order or from an older client, is read as the default.

**Test.** `a_comparison_takes_no_run_from_a_worker_that_is_well` in `workers/hunts.rs`, and `no_policy_lacks_a_lease` in `store/src/job.rs`.

**Cost.** None.

**Found by** an independent test of the fleet.
