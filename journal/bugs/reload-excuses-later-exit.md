# A reload excused a server's later failure

**How it showed.** Behind a script that went on, a server's exit with 3 passed if it had ever got `SIGHUP` or `SIGUSR1`, as PostgreSQL does from its workers.

**Cause.** Any signal that can end a process counted as a request to end.

**Fix.** Only `SIGTERM`, `SIGINT` and `SIGQUIT` do.

**Test.** `a_script_that_goes_on_hides_no_failure_of_its_server` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fixes to services' life cycle.
