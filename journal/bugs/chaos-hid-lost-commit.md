# Chaos hid a real way to lose a commit

**How it showed.** After a failed sync, chaos shut the host down as soon as one process gave up (K50). So no second process could build on pages that only the cache had, as SQLite's does on Linux.

**Cause.** That shutdown was added to keep a control of the corpus clean.

**Fix.** It is gone. `drop_cache` reboots the host when it ends, and no sooner. The corpus lists the loss among its controls' own bugs.

**Test.** `disk_faults::a_process_sees_the_pages_that_another_has_lost_and_given_up_on`, which replaces the test of the opposite. With two processes on one write-ahead log, the chaos of `databases.rs` again lost a commit, and left a corrupt database in 2 seeds of 12. Allowing only the commits between the exit and the reboot to be lost was tried first, and missed the corruption.

Both have one cause, which is SQLite's. The next process to open the database recovers the log from the cache, with the frames whose sync failed. After a reboot the log ends at
those. That loses the later commits, and if they had been checkpointed, the older frames hide newer pages of the database. Real Linux lost the commit too: ext4 on a loop device, with one block of the log
made unwritable for one commit (`fallocate -p` on a backing file in a full tmpfs), another process's commit acknowledged, and a remount. So the old test claimed too much.

`databases::a_log_that_is_recovered_from_the_cache_loses_commits` pins the loss. `disk_errors_do_no_harm_to_a_shared_log_that_is_recovered_from_the_disk` is the old test, with two processes, all
faults, the same seeds and no harm allowed, but its guest has the log's cache dropped before a recovery. That took 3 failed runs in 24 seeds to none in 30.

**Cost.** The control of `sqlite-wal-reset` fails in about one chaotic seed of 200 again, and rightly.

**Found by** the review that began this round of fixes (K50).
