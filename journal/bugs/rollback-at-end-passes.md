# A sweep passed with results that had gone back

**How it showed.** All keepers were restored while a sweep with no receipts was past its last result. It exited with 0, though the ledger had none of them.

**Cause.** It [looked for a rollback](rollback-strands-sweep.md) only while it waited for workers, and took its verdict from what it remembered.

**Fix.** Before its verdict it compares its results with a new reading (`sweep/src/submitter/rollback.rs`).

**Test.** `so_does_one_whose_results_go_back_after_the_last_has_come` in `tests/tests/workers/recovery.rs`.

**Cost.** A fleet's submitter reads its sweep's facts once more. Not measured.

**Found by:** an independent test of the fleet under load.
