# A backup of a history that was given up is let in if nothing proves it

**How it shows.** All three nodes are restored from Monday's backups, and a write is confirmed. Then one node gets Tuesday's backup, without its `mon`, and all start together while another lacks `mon` too. The backup passes the gate.
A backup that is let in [can replace confirmed writes](abandoned-osd-replaces-writes.md).

**Cause.** [The check for a fork](abandoned-backup-wrecks-store.md) keeps a node out only on proof, so that a sound one [hardly ever](sound-osd-called-forked.md) stays out. There is no proof:

| if | seen |
|---|---|
| `mon` was moved away, and no quorum forms without the node | yes, as above |
| `mon` was moved away, and Ceph's tool can't read the OSD's newest map | not tried |
| the quorum is lost before it has answered | not tried |
| the quorum has made 500 maps since the backup's newest | not tried |
| the backup's log is shorter, and has no map of its own | yes, but no write was lost |
| there is no quorum, and the nodes of the present history have kept running, but the backup lacks [the map that they publish](abandoned-backup-beside-running-node.md), or shares it | not tried. It could wreck their monitors |

**What was tried.** A node without `mon` now has its OSD's newest map checked, but only against a quorum. Nodes that start together compare the lengths of their logs too, and it has none.
To check once its own monitor has joined would need a note on disk that the check is still owed. That was not built.

**Found by** the author of the first check, while listing what it can't see.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf has no history. Any backup holds only copies with names of their own, which count if the ledger names them and they match its hashes.

**Test.** `tests/tests/shelves`: `a_disk_that_comes_late_only_adds_copies`. `tests/tests/keepers`: `a_backup_of_a_history_that_was_given_up_replaces_nothing`.
