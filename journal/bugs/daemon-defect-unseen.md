# A daemon's failed assertion passed

**How it showed.** A daemon that ended in a Python assertion, a panic or a sanitizer's report left no mark on the verdict, because its launcher had exited as expected.

**Cause.** Of descendants, only deaths by a signal were judged.

**Fix.** The supervisor records each failure of a descendant that has no parent, and [its reason decides](double-free-excused.md).

**Test.** `services::a_daemon_that_ends_in_a_failed_assertion_fails_the_run`.

**Cost.** One more pass over the trace of a host on which such a process failed.

**Found by:** not recorded.
