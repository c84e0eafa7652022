# `diff -r` fails replicas for their unchanged `myid`

**How it showed.** `diff -r db0/data db1/data` failed replicas that agreed, since each had its own `data/myid`.

**Cause.** A checker [now sees unchanged files](checker-misses-stuck-replica.md).

**Not a defect.** The folders do differ, and the same command fails on real machines. To hide a file that no host has changed, and that differs between them, was considered. But replicas that begin with different ledgers and never reconcile them leave just the same files, and would pass again. Whether a guest has read the file doesn't tell either: ZooKeeper reads its `myid`. Such a checker needs `--exclude myid`, as the changelog's steps for upgrading say.

**Test.** `checked_files::replicas_that_agree_differ_only_by_the_ids_that_they_were_given`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
