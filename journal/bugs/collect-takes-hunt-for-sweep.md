# `collect` could take a hunt's damaged batch for a sweep's

**How it shows.** A batch in a hunt's store is damaged. A sweep asks for exactly its first and its last seed. `collect` deletes the batch, and `verify` passes, though its other runs are gone. No result is wrong, and the hunt makes them again if it is resumed.

**Cause.** A batch whose index is lost shows only the ends of its span. [It is taken for a sweep's](collect-hides-lost-batch.md) if both were requested, and then only requested seeds are waited for.

**Fix.** [The ledger](../ledger.md) says which runs each blob holds, so nothing is guessed from a key. A damaged blob's runs are each shown as lost, and it is deleted only once all of them lie elsewhere.

**Test.** `a_hunts_damaged_blob_is_not_collected_for_a_sweep_of_its_first_and_last_seed` in `tests/tests/stores.rs`. How many runs share a blob there depends on the machine's speed, so
`a_damaged_blob_of_a_hunt_is_kept_and_named_until_all_its_runs_are_made_again` in `sweep/src/tests/batches.rs` makes the blob itself.

**Found by** an independent tester of that fix.
