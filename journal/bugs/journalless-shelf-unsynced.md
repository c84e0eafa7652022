# A shelf on ext4 with no journal lost confirmed copies

**How it showed.** A power cut just after a sweep lost finished seeds, though `e2fsck` was run.

**Cause.** ext4 makes a folder with `+D` durable by committing its journal. With none, a rename didn't all reach the disk.

**Fix.** The same as [on Btrfs](btrfs-shelf-unsynced.md): the shelf syncs each file and its folders.

**Test.** `a_write_is_confirmed_only_after_the_file_and_its_folders_are_synced` and `a_write_whose_sync_fails_is_not_confirmed` in `tests/tests/shelves/disks.rs`.

**Cost.** As there.

**Found by:** an independent test of what Tidelock assumes of its machine.
