# An ordered client's operations were in no history

**How it showed.** Its read of a value that nobody wrote passed as linearizable.

**Cause.** That of [ordered-report-unheard](ordered-report-unheard.md).

**Fix.** An ordered command's output is also its host's.

**Test.** `what_an_ordered_command_writes_is_judged_on_its_host` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
