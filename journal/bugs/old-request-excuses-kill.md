# An old request to end excused any later kill

**How it showed.** A daemon survived a `SIGQUIT` while its start script lived. A `SIGKILL` 30 s later passed.

**Cause.** [One that had been asked to end](killed-helper-blamed-under-chaos.md) could die of any order at any time.

**Fix.** Only an end by that very request has no limit of time.

**Test.** `entry_points::a_request_that_a_daemon_has_survived_excuses_no_other_signal`.

**Cost.** None.

**Found by:** an independent test of the fixes for verdicts.
