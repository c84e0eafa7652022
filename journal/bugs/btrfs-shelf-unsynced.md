# A shelf on Btrfs synced nothing

**How it showed.** A power cut of both shelves, 3 s after a sweep, lost 20 of its 20 finished seeds.

**Cause.** nginx never calls `fsync`, so a shelf gave its folders the attributes `+S` and `+D`. Btrfs keeps those, but a new file doesn't inherit them.

**Fix.** A shelf serves its own requests, and syncs the file, its folder and `blobs/` before it confirms (`fleet/src/shelf/copies.rs`). See [the decision](../shelves-sync-for-themselves.md).

**Test.** `a_write_is_confirmed_only_after_the_file_and_its_folders_are_synced` and `a_write_whose_sync_fails_is_not_confirmed` in `tests/tests/shelves/disks.rs`.

**Cost.** Three syncs for each copy, in place of synchronous writes. Not measured.

**Found by:** an independent test of what Tidelock assumes of its machine.
