# After a rollback, inputs were neither missed nor restored

**How it showed.** Receipts restored a sweep's facts, but not its files. `fleet status` called the fleet whole, and a plain `sweep SCENARIO` exited with 4 for ever, though the manual gave it as the remedy.

**Cause.** Nothing compared the inputs that the ledger names with the keepers' files, but for `verify` and `sweep --verify`, which read them all.

**Fix.** A ledger says which of some hashes it lacks, which a keeper knows from one listing. A submitter with the scenario asks that when it starts and when workers doubt an input, and restores them by the rule of `--verify`: only what the scenario names, or a seed of the user's has read here. For `fleet status`, the elected keeper asks it for all sweeps (`store/src/census.rs`). A file that is rotten on every keeper is still found only by reading it.

**Test.** `inputs_that_went_back_are_missed_by_the_status_and_restored_by_a_plain_sweep` in `tests/tests/workers/rollbacks.rs`.

**Found by** the promise check, and a reading of the fleet's code by somebody who had not written it.
