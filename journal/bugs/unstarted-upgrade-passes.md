# A sweep passed an upgrade whose new version never ran

**How it showed.** The run ended while the old version was stopping, or before the new one was ready. The sweep said that the upgrade had struck, even to `/bin/false`.

**Cause.** The verdict guessed at the upgrade's end from the last host's first signal.

**Fix.** The host that leads a listed upgrade records when its last host is ready, and only that record meets the claim. The guess is deleted.

**Test.** `an_upgrade_has_struck_only_once_its_new_version_is_ready` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
