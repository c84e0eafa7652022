# Three failures that nobody read passed

**How it showed.** A failed server stayed a zombie to the end; or its launcher ignored `SIGCHLD` for over a second; or it killed itself in its first second.

**Cause.** Failed children were judged only at their parent's exit, and for a second if it ignored them. Nobody asked who had sent an orphan's signal.

**Fix.** A zombie that is over a second old is judged at the end, and a discarded child when its parent leaves nothing running. Only a signal from another excuses an
orphan.

**Test.** `a_failure_that_nobody_ever_sees_fails_the_run` in `tests/tests/starts.rs`. `a_child_that_fails_is_a_daemon_if_its_parent_exits_without_waiting` in
`tests/tests/ends.rs`.

**Cost.** A server that leaves a failed helper as a zombie now needs an entry of `allow`.

**Found by:** an independent test of verdicts.
