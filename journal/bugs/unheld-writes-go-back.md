# Without seccomp, a store's node can miss that its disk has gone back

**How it shows.** A node runs before Linux 5.5, or where seccomp's notifications are refused. A snapshot of its disk is taken, a write is confirmed within the same second, and the node is paused. The disk goes back.
The node goes on, and `store status` counts the copy that is gone.

**Found by** the author of [the stamp](snapshot-beneath-stalled-node.md), while listing what it rests on.

**Cause.** Nothing holds the OSD's writes there, so the stamp advances only once a second, and the snapshot has the last one. A file system that can't be watched at all, such as NFS, gets no stamp. The node's log says both.

**What was considered.** Stamps that come more often, or once more in a pause, only narrow the gap: one must come between each write and its confirmation. To hold the writes with `ptrace` would stop every thread of the OSD
at each signal too, and is refused in most of the same places. To refuse to serve would take the store from machines whose disks never go back while a node runs. A node that is stopped before its disk is restored is safe everywhere.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf vouches for nothing, and so needs no stamp. The audit checks sizes in rotation and before each status, and copies what is missing.

**Test.** `tests/tests/shelves`: `a_disk_that_goes_back_beneath_a_running_shelf_is_found_out_unasked`. `tests/tests/keepers`: `a_running_keeper_notices_a_journal_that_rots_goes_back_or_vanishes`.
