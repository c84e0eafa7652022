# An upgrade passed though a shutdown kept it from running

**How it showed.** A sweep of an upgrade to `/bin/false` passed if the `shutdown_time` came before it, or while the old version was stopping.

**Cause.** A service that was shut down counted as ready if any earlier start had been.

**Fix.** A service that was over for good when the upgrade began is missed, and an upgrade that misses all of its services has not struck. One that is shut down meanwhile is never ready.

**Test.** `entry_points::an_upgrade_has_not_struck_if_a_shutdown_keeps_its_version_from_running`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
