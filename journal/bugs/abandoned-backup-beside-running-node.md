# A backup of a history that was given up wrecked a node that had kept running

**How it showed.** All nodes were restored from Monday's backups, and the store went on. Then nodes 1 and 2 got Tuesday's, while node 3 ran. Node 1 joined it, node 3's monitor failed an assertion
at every start, and no confirmed write could be read again.

**Cause.** Without a quorum, [the check for a fork](abandoned-backup-wrecks-store.md) compares the nodes' tips. Node 3's was that of its disk before it started: Monday's, which both histories share.

**Fix.** Before it serves, a node also publishes the OSD map that followed its tip, and a node that passes the gate without a quorum looks that up on its own disk (`store/history.rs`).
The newest map would not do, since an older backup has none of that epoch.

**Test.** `a_disk_has_forked_from_a_running_node_if_it_differs_in_the_map_after_that_nodes_tip` in `history.rs`.

**Cost.** One more run of `ceph` at each start with a used disk, and one new field in nodes' answers.

**What it can't see.** A running node that started with an empty disk publishes no such map. If it has restarted since the rollback, the backup may have too few maps. If its own backup had
fewer maps than the others', the next is still of both histories. That is [still open](abandoned-backup-admitted.md).

**Found by** an independent tester who tried to break the check for a fork.
