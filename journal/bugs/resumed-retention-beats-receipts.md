# A resumed retention deleted a store before its receipts came

**Found by** an independent test of the fleet.

**How it showed.** A store was used after the keepers' backup. After the restore the owner set the same retention again, which deleted the store at once.

**Cause.** The backup's note of idleness still counted.

**Fix.** A note's `activity` includes a hash of the fleet's doubts and restores, so each of them starts every store's idle time anew.

**Test.** `no_store_is_idle_from_before_a_restore` in `deletion/retention.rs`.

**Cost.** One note for each store after a restore, and old stores stay for one more age of the retention.
