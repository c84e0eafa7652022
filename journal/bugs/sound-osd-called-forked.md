# A sound node without its monitor can be kept out as if it had another history

**How it shows.** Node 3 is down during some writes. Nodes 1 and 2 then have `mon` moved away, and all start. The last to pass the gate says "different histories" at every start, and the store serves nothing. Nothing was restored, and nothing is lost.

**Cause.** It came with [the check of an OSD's maps](abandoned-osd-replaces-writes.md). With two of three monitors new, the quorum goes on from the old third, and so really lacks that OSD's newest map. By the maps alone that is a fork.

**Why that check stays.** Without it a backup replaced confirmed writes, which is worse than a wait. `--trust-disk` on the refused node lets it in. Don't empty its folder, which has one of the two copies of those writes.

**Not tried.** To skip the check while no OSD has passed its gate, since the disks are then compared anyway. That would let an abandoned backup in at such a start.

**Found by** an independent tester of that check.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf has no history and no monitor, so none is kept out, whatever its folder holds.

**Test.** `tests/tests/shelves`: `a_shelf_that_comes_back_with_an_old_or_an_empty_disk_is_filled_again`. `tests/tests/keepers`: `whatever_is_in_etcds_folder_keeps_no_keeper_out`.
