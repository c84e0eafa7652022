# A reload in a graceful restart held the server down for good

**How it showed.** A `SIGHUP` came in the last second of a restart. The server never started again, and the run passed.

**Cause.** Every signal that could explain the status was taken for its cause.

**Fix.** If an end answers a stop, no reload has a part in it.

**Test.** `a_reload_has_no_part_in_an_end_that_a_restart_has_asked_for` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
