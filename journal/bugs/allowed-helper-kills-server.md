# A helper's allowed failure killed the server beside it

**How it showed.** A healthy daemonized Redis was killed for good.

**Cause.** Any daemon's failure ended the start.

**Fix.** Only that of one which has listened on a port or printed the sign of readiness does, or that of the last.

**Test.** `a_helper_that_may_fail_leaves_the_server_alone` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the new life cycle.
