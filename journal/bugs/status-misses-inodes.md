# A shelf with no inodes was called serving

**How it showed.** It refused every copy and no run finished, while the status said "whole".

**Cause.** Only free blocks were counted.

**Fix.** A disk with no more than 100 inodes left has no room, and each server keeps trying a real write (`fleet/src/disk.rs`).

**Test.** `a_fleet_is_not_whole_while_a_shelf_has_no_inodes_or_its_disk_is_dead` in `tests/tests/shelves/disks.rs`.

**Cost.** As for [a dead disk](dead-disk-called-serving.md).

**Found by:** an independent test of the fleet.
