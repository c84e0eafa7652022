# Chaos hid a real way to lose a commit

**How it showed.** After a failed sync, chaos shut the host down as soon as one process gave up (K50). So no second process could build on pages that only the cache had, as SQLite's does on Linux.

**Cause.** That shutdown was added to keep a control of the corpus clean.

**Fix.** It is gone. `drop_cache` reboots the host when it ends, and no sooner. The corpus lists the loss among its controls' own bugs.

**Test.** `disk_faults::a_process_sees_the_pages_that_another_has_lost_and_given_up_on`, which replaces the test of the opposite. With two processes on one write-ahead log, the chaos of `databases.rs` again lost a commit, and left a corrupt database in 2 seeds of 12. So that file now gives the log failed syncs with one process, and the other errors with two, and allows no harm in either. Allowing only the commits between the exit and the reboot to be lost was tried first, and missed the corruption.

**Cost.** The control of `sqlite-wal-reset` fails in about one chaotic seed of 200 again, and rightly.
