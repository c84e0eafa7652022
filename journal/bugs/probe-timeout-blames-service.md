# A probe's children were blamed as daemons

**How it showed.** A try of `ask | grep -q PONG` ran out of time, and a correct run failed with `the daemon grep: exited with 1`.

**Cause.** Only the probe's shell was killed, and whose a process is was worked out from its living parents.

**Fix.** A process has its owner from birth. A try is killed whole, but for what it has put in a session of its own, which goes with the service and is never its daemon.

**Test.** `a_probe_that_runs_out_of_time_goes_with_its_children_and_fails_nothing` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
