# A result that was given up was called a rollback

**How it showed.** `--verify` gave up a large result that was lost. A waiting sweep of other seeds, which kept no receipts, then exited with 4 and said that the ledger had gone back. No release had this.

**Cause.** [The check before a verdict](rollback-at-end-passes.md) took any result that a new reading lacked for a rollback, even of a run that the command didn't ask for.

**Fix.** It compares only the command's own runs. If one lacks its result and the ledger has a damaged or given-up fact, the error says that instead (`sweep/src/submitter/rollback.rs`).

**Test.** `a_result_that_is_given_up_does_not_end_a_sweep_of_other_seeds` in `tests/tests/workers/recovery.rs`. No test has the two other errors.

**Cost.** None.

**Found by:** an independent test of the fleet.
