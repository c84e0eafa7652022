# A failing sweep vanished behind another of the same name

**How it showed.** A sweep failed, every keeper was restored from a backup, and another user swept another build under the same name. Receipts brought the first sweep back, but `results`, `verify` and a resume gave the second's passes, with status 0.

**Cause.** Of the sweeps that had asked for a name and placed an order, the first in the ledger had it. Only in one unbroken ledger is there just one.

**Fix** (`store/src/identity.rs`). Several with orders split the name. Every command then exits with 1 and lists them as `NAME@ID`, which any command takes.

**Test.** `a_name_that_was_given_twice_is_split_and_each_sweep_can_still_be_reached` in `tests/tests/workers/rollbacks.rs`.

**Found by** a reading of the fleet's code by somebody who had not written it.
