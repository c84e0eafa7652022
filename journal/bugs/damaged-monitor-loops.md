# A monitor whose store is damaged fails for ever

**How it shows.** A node is stopped, and `rsync -aS` copies a backup over its folder. Its monitor then fails an assertion at every start, until somebody moves `mon` away.
The node counts as away meanwhile, and nothing is lost.

**Cause.** The backup's files lie among later ones. RocksDB replays both, which leaves a gap in the monitor's history. The node only ever tries the same store again.

**An attempt that was undone.** After three failures in a row, the node moved the store to `mon.damaged` and made a new one, once the others had committed a write in a quorum without it.
That loses no vote, but it loses a copy. A sound monitor whose port was taken was made anew too, and three failures later its empty successor replaced it in `mon.damaged`.
When the other two disks were then lost, the three empty monitors made a new store, and confirmed objects could no longer be read, though the first node's disk had never failed.
`a_monitor_that_keeps_failing_on_a_taken_port_keeps_its_store` in `tests/tests/gate.rs` now guards against that.

**What is left to try.** To keep the first `mon.damaged` is not enough, since the gate would still take the node for empty. The old store must count at the gate until the new one has caught up,
also across crashes and pauses. Or the node needs proof that the store is damaged, and not just that its monitor fails.

**A second design, on paper.** A spare monitor is filled beside the old store, while the node keeps the others from counting on it, and takes the old one's place once it has caught up. That loses no copy.
But the monitor's store is also the only proof of [which store a folder belongs to](foreign-disk-wins.md), since a backup may lie under another's mark. With a spare, such a folder's OSD would be let in. So it was not built.

**Found by:** not recorded.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf has no monitor, and a keeper starts etcd on a new folder each time.

**Test.** `tests/tests/shelves`: `a_shelf_with_a_damaged_disk_starts_and_is_mended`. `tests/tests/keepers`: `whatever_is_in_etcds_folder_keeps_no_keeper_out`.
