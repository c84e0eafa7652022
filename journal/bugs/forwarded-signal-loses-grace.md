# A server to which its script forwarded `SIGTERM` lost its grace

**How it showed.** The script exited at once, and Redis was killed before it had saved.

**Cause.** Only those whom the supervisor had told were awaited.

**Fix.** So is any orphan that another process has asked to end.

**Test.** `a_server_has_its_grace_and_is_judged_however_the_signal_reaches_it` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the new life cycle.
