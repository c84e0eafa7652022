# A restart policy hid failed assertions

**How it showed.** With `restart`, a failed assertion in Python, a panic or a sanitizer's report passed, because it ends in an exit and not in a signal.

**Cause.** The excuse went by the exit status alone.

**Fix.** As for [a double free](double-free-excused.md), the reason decides. A program that exits or panics because its database is not up yet is still excused, and `may_crash` allows the rest.

**Test.** `lifecycle::a_restart_policy_hides_no_failed_assertion`, and the table in `defects.rs`.

**Cost.** One more pass over the trace of a host whose policy has restarted a failure.

**Found by** the review that began this round of fixes.
