# A deletion in a drill reached the real fleet

**Found by** an independent test of the fleet.

**How it showed.** A store was deleted on copies of the servers. The operator's receipts then deleted it on the originals.

**Cause.** A copy has the same authority and signs the same receipts, so the original looked like a ledger that had gone back.

**Fix.** A receipt's deletion is refused by a cluster that was already running when it was made, and by a ledger that has had only some of its restores and none of its own.

**Test.** `a_deletion_in_a_drill_does_not_reach_the_original` in `deletion/receipts.rs`.

**Cost.** After a restore, a deletion, and snapshots of whole disks from before that restore, the store comes back.

**What is left.** If the original is later restored too, or the drill ran on snapshots and the original has since restarted, the facts are those of a true rollback. So the manual asks a drill to keep its own receipts. See `drill-receipts-delete-store` among the known bugs.
