# An old client was not told why it couldn't use a deleted name

**Found by** an independent test of the fleet.

**How it showed.** A client of 0.9.0 that swept the same scenario under a deleted name was told only that the store had been deleted.

**Cause.** It derives the deleted sweep's id again, since it doesn't count a name's deletions.

**Fix.** The keeper's refusal of a start says to upgrade or to take another name. To let that id live again would undo the deletion for every old backup and receipt.

**Test.** `a_client_that_starts_a_deleted_sweep_again_is_told_what_to_do` in `deletion/receipts.rs`.
