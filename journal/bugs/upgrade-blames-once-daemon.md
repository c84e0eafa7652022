# An upgrade blamed a daemon for its own `SIGKILL`

**How it showed.** The daemon of a step with `runs: once` was killed by an upgrade, and failed the run for that.

**Cause.** The upgrade killed what was left without noting a strike.

**Fix.** Those kills are strikes, as any fault's are.

**Test.** `an_upgrade_does_not_blame_the_daemon_of_a_step_for_killing_it` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
