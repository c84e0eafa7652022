# A filter of a client's output failed the run

**How it showed.** `client 2> >(grep -v noise >&2)` failed as `the daemon grep: exited with 1` when there was nothing to print.

**Cause.** A filter's status 1 was excused only if its stdout was a pipe.

**Fix.** So is that of a `grep`, or of a subshell that passes it on, which reads a pipe and has made no complaint.

**Test.** `entry_points::a_filter_of_a_clients_output_may_find_nothing`.

**Cost.** None.

**Found by:** an independent test of verdicts.

**Undone,** with its test, so it is open. The commit that held this fix let a daemon that fails on `SIGTERM` pass.
