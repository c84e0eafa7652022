# `shutdown_time` did nothing to a daemon

**How it showed.** A server in the background got no signal, and a test of its shutdown passed.

**Cause.** Only the process that the scenario started was signalled.

**Fix.** The signal goes to the leaders, as that of a `kill` does. A daemon that is still running at the stop time then fails the run.

**Test.** `services::a_daemon_gets_its_shutdown_signal_and_must_obey_it`. The random model in `supervisor` now runs with daemons too.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
