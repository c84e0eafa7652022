# `collect` deleted a damaged batch for its first seed's sake, and so hid the loss of the others

**How it showed.** A batch lost its last byte, and its first seed was run again. After `collect`, `verify` exited with 0, and `sweep --verify` no longer made the batch's other runs.

**Found by** an independent tester who played the operator.

**Cause.** Such a batch [is noted under its first seed](batch-half-repaired.md), and `collect` looked only at that.

**Fix** (`store/src/collect.rs`). It stays until every requested seed that its key spans has a result.
That first fix missed hunts, which request no seeds, as another tester found. Of a hunt's batch every seed of the span counts, also for `sweep --verify`.

**Test.** `a_damaged_batch_is_not_collected_for_its_first_seed_alone` in `tests/tests/stores.rs`, and `a_damaged_batch_of_seeds_that_nobody_requested_waits_for_all_of_them` in `sweep/src/tests/batches.rs`.

**Since [the ledger](../ledger.md)** says what each blob holds, those tests are the ones of [the later bug](collect-takes-hunt-for-sweep.md).

**Cost.** `collect` reads the runs of those seeds in full. The names of branches are lost with the index, so nothing waits for those.
