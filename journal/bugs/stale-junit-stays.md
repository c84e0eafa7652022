# An old green JUnit file stays after a refusal

**How it shows.** `sweep --fork-at ready --junit results.xml` is refused since the server never gets ready, and yesterday's file stays.

**Cause.** The old file was removed only after the scenario had been loaded and its readiness found.

**Fix.** `sweep` and `hunt` remove it first.

**Test.** `an_old_junit_file_goes_though_the_scenario_is_refused` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of hunts.
