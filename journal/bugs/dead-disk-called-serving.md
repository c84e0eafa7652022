# A shelf whose disk had turned read-only was called serving

**How it showed.** It failed every write after an error of its ext4, while the status said "whole".

**Cause.** The shelf looked for `ST_RDONLY`, which newer kernels don't set in that case.

**Fix.** Each shelf and keeper writes, syncs and reads back a file every 2 s, and is well only while that succeeds within 10 s (`fleet/src/disk.rs`).

**Test.** `a_fleet_is_not_whole_while_a_shelf_has_no_inodes_or_its_disk_is_dead` in `tests/tests/shelves/disks.rs`.

**Cost.** One small sync on each server every 2 s, so their disks never spin down.

**Found by:** an independent test of what Tidelock assumes of its machine.
