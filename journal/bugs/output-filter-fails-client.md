# A filter of a client's output failed the run

**How it showed.** `client 2> >(grep -v noise >&2)` failed as `the daemon grep: exited with 1` when there was nothing to print.

**Cause.** A filter's status 1 was excused only if its stdout was a pipe.

**Fix.** So is that of a `grep` which has read a pipe to its end and made no complaint, and that of a subshell which passes it on after its own input has ended.

**The first try** excused a silent 1 of any subshell that read a pipe. So in `sleep 1d | (server) &` a server that answered `SIGTERM` with 1 passed, which `starts.rs` showed. It had landed without that test being run, and was undone with the seven fixes of its commit. Those had no part in this false pass.

**Test.** `entry_points::a_filter_of_a_clients_output_may_find_nothing`, and `starts::a_server_has_its_grace_and_is_judged_however_the_signal_reaches_it`.

**Cost.** `client | grep OK > result &` passes with no match if nobody waits for it.

**Found by:** an independent test of verdicts.
