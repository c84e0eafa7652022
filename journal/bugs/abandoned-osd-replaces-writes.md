# A backup of a history that was given up replaced confirmed writes, if it had no `mon`

**How it showed.** All three nodes were restored from Monday's backups, and a write was confirmed. Then one node got Tuesday's backup, without its `mon`.
It served, and all three gateways answered with what Tuesday had written under that key.

**Cause.** [The check for a fork](abandoned-backup-wrecks-store.md) read only the monitor's disk, and a new monitor has no history.

**Fix.** Such a node reads the newest map from its OSD's disk, and the quorum that it joins must have the same. Its monitor starts only after that, so a restart doesn't skip the check. [Other cases are open](abandoned-backup-admitted.md).

**Test.** `a_backup_of_a_history_that_was_given_up_is_kept_out` in `tests/tests/gate.rs`. By hand, sound disks without `mon` were still let in: a current one, an old one, and one or two while all nodes started together.

**Cost.** A start without `mon` runs `ceph-objectstore-tool`, for about 2 s, and the disk is then read as if it were a copy.
If the other two nodes have gone back to backups, the node with the newest disk but no `mon` is told that its history differs. Before, all three kept comparing their disks.

**Found by** a developer, while writing a script for the cases that the check can't see.
