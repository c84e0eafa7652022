# A daemon that failed just before its launcher exited passed

**How it showed.** `redis-server --daemonize yes` with a corrupt append-only file exits with 1 in every seed, yet 1 seed of 20 passed.

**Cause.** That seed let the child exit a microsecond before its launcher. A daemon was one that outlived its parent, so the status was the launcher's business, which never asked for it.

**Fix.** When a parent exits, each child that has exited with a failure and has not been waited for is judged as if it had failed just afterwards. A parent that ignores `SIGCHLD` leaves no zombie:
forking servers do that for good, and the usual double fork for a moment, so there only the last second counts. A parent that is killed might still have waited, and a child's death by a signal
such as `SIGTERM` or `SIGPIPE` is ordinarily its parent's doing, so neither counts.

**Test.** `a_child_that_fails_is_a_daemon_if_its_parent_exits_without_waiting` and the two after it in `tests/tests/ends.rs`.

**Found by** an independent test of verdicts, by a model that hadn't written the code.
