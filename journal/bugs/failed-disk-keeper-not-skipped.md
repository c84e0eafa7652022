# `--without` didn't skip a keeper whose disk had failed

**Found by:** an independent test of the fleet.

**How it showed.** C ran on, unable to open its journal, and A restarted. The fleet stopped, and `--without c` changed nothing.

**Cause.** Only a silent keeper was skipped.

**Fix.** A keeper that the owner has named counts as silent if it doesn't vote, and says that its disk fails or hangs, or that it can't open its journal. The model lets any keeper be silent at any time, so it covers this.

**Test.** `a_keeper_that_runs_on_a_failed_disk_is_skipped_only_when_the_owner_says_so` in `tests/tests/keepers/disks.rs`.

**Cost.** None.
