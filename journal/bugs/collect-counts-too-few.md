# `collect` on a fleet counted too few copies

**How it showed.** It said that the keepers would delete 0 objects, though it had ordered one deleted.

**Cause.** It counted the orders that still stood when it read the ledger again, and a quick keeper had carried this one out by then.

**Fix.** Its own orders count even if they are done.

**Test.** `collect_unpacks_no_run_to_free_a_lost_copy_that_has_been_replaced` in `workers/recovery.rs`, which failed in 3 of 4 runs before, and in none of 8 after.

**Found by** that test, on a busy machine.
