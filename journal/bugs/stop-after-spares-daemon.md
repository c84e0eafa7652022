# `stop_after` excused a daemon from its shutdown

**How it showed.** A daemon ignored its shutdown 290 s before the end, and passed.

**Cause.** That check was skipped after any early end.

**Fix.** It is always made, and `stop_after` waits for the daemons of its own services that are being shut down.

**Test.** `an_early_end_does_not_excuse_a_daemon_from_its_shutdown` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
