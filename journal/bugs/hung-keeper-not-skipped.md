# `--without` didn't skip a keeper whose disk hung

**Found by:** an independent test of [the fix for failed disks](failed-disk-keeper-not-skipped.md).

**How it showed.** C's disk was frozen, and another keeper restarted with `--without c`. In 3 of 7 tries the fleet served nobody until the disk returned.

**Cause.** C's main thread waited for its killed etcd, which hung on the disk. It had not yet said that it no longer voted, and its listener and its trial writes were on that thread too.

**Fix.** A keeper gives up its standing as a voter before it ends etcd. It still offers no ticket until etcd has gone. The listener and the trial writes are tasks of their own.

**Test.** `a_keeper_whose_etcd_hangs_on_its_disk_says_so_and_can_be_skipped` in `tests/tests/keepers/disks.rs`.

**Cost.** None.
