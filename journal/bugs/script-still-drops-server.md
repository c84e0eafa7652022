# A script still hid some failures of its server

**How it showed.** A dead server passed if it had died of `SIGPIPE`, had followed a temporary server, or was a later stage of a pipeline.

**Cause.** Only exits counted, only of the first process ever to give the sign of readiness, and never of one that read a pipe.

**Fix.** It fails as any child does. The next process to give the sign takes the place of one that has ended, and whoever listens on the port gives it.

**Test.** `a_script_that_goes_on_hides_no_failure_of_its_server` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fixes to services' life cycle.
