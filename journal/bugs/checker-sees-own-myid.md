# `diff -r` fails replicas for their unchanged `myid`

**How it showed.** `diff -r db0/data db1/data` failed replicas that agreed, since each had its own `data/myid`.

**Cause.** A checker [now sees unchanged files](checker-misses-stuck-replica.md).

**No fix.** To hide a file that no host has changed, and that differs between them, was considered. But replicas that begin with different ledgers and never reconcile them leave just the same files, and would pass again. Whether a guest has read the file doesn't tell either: ZooKeeper reads its `myid`. Such a checker needs `--exclude myid`.

**Test.** The script in `tests/known_bugs`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
