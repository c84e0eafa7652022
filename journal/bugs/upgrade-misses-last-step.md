# An upgrade missed if its last host had nothing to run

**How it showed.** A sweep failed with "struck in no seed" if the last host had only a finished step or a client that was shut down.

**Cause.** [Only the last host](shut-down-upgrade-passes.md) was counted.

**Fix.** An upgrade has missed only if no process of any host has run the new version.

**Test.** `entry_points::an_upgrade_has_struck_though_its_last_host_has_nothing_left_to_run`.

**Cost.** None.

**Found by:** an independent test of verdicts.
