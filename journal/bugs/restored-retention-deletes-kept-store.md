# A restored retention deleted a store that a confirmed `--keep` protected

**Found by** an independent test of the fleet.

**How it showed.** All keepers were restored from backups. The earlier retention was back, and deleted the store as soon as a keeper was elected.

**Cause.** Nothing told the retention that a later setting might have been lost.

**Fix.** A cluster that is founded on copies notes that, and the note suspends the retention until a setting names it. Shelves keep receipts for settings, so a snapshot of whole disks suspends it too, and a keeper deletes nothing in its first hour, or for the retention's age if that is less. See [the design](../in-doubt-keep-the-store.md).

**Test.** The first three of `deletion/retention.rs`, and `keeper/deletion_model.rs`.

**Cost.** After a restore the owner must set the retention again.

**What is left.** A fleet with a bucket has no shelves. After recent snapshots of all its keepers' whole disks, only a client's receipts can suspend the retention, and they have that hour.
