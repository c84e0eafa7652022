# A copy that couldn't be deleted kept its blob from being mended

**How it showed.** To retire a shelf with a read-only disk never returned, and the blobs that it had held stayed on one machine after another disk was replaced.

**Cause.** A deletion was a blob's first step, and each failure ended its turn.

**Fix.** Deletions come last. After three failures one is still tried, behind all other work, but nobody waits for it (`fleet/src/audit/steps.rs`).

**Test.** `a_keeper_needs_no_room_to_move_copies_and_none_waits_for_a_deletion_that_fails` in `tests/tests/shelves/disks.rs`.

**Cost.** `fleet retire` may return while the shelf has files, and then says so.

**Found by:** an independent test of the fleet.
