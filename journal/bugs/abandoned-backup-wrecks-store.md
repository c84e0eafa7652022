# After a rollback, one node's later backup wrecked the two sound nodes

**How it showed.** All three nodes were restored from Monday's backups, and the store went on. Then one node was restored from its newest backup, Tuesday's. The monitors of the two *other* nodes
then failed an assertion at every start, and no confirmed write could be read again. If the two histories were equally long, nothing failed: the store denied confirmed writes,
and its scrubs took the backup's index for the true one.

**Cause.** The gate assumed that all disks of one store have one history, but to restore all nodes forks it. Ceph joins monitors' logs by their numbers, so it appended Tuesday's to the present one.

**Fix.** The branches have different OSD maps for the same epoch. A node reads the epoch and the time of its newest map from its monitor's disk, and checks them after the gate (`store/history.rs`).
If it joins a quorum, that must have the same map. If all start together, each looks the others' newest maps up on its own disk.
A branch that went on from a snapshot may have no map of its own, and still wrecked the others when only maps were compared. So a log that lacks a map may not be as long as one that has it.
A node that finds a difference starts no daemon, and `store status` says so.

| option | why not |
|---|---|
| only refuse a log that is longer than the quorum's | the quorum's soon overtakes it, and a shorter one is no better |
| a chain of random numbers, one for each start of all nodes | a new file, which a backup that is copied over a folder can leave wrong |

**Tests.** `a_backup_of_a_history_that_was_given_up_is_kept_out` in `tests/tests/gate.rs`, and that of `history.rs`.

**Cost.** About four more runs of Ceph's tools at each start with a used disk. If the quorum is lost just then, the node starts 30 to 60 s later. Nodes' answers have two new fields.

**What it can't see.** Only proof keeps a node out, so that a sound one [hardly ever](sound-osd-called-forked.md) stays out. There is none if the quorum is lost before it has answered, if it has made 500 maps since the backup's newest, or, [without a quorum](abandoned-osd-replaces-writes.md), if `mon` was moved away. That is [still open](abandoned-backup-admitted.md).
Nor is there for a shorter log that has no map of its own. Its writes are then of older epochs than the store's, so Ceph can tell them apart.
In a try of that, the others served all writes, and only the node's own monitor [kept failing](damaged-monitor-loops.md). `--trust-disk` skips the check.

**Found by** an independent tester who acted as the store's operator.
