# A pattern with `$` before a class or a group was accepted

**How it showed.** `must_not_print: overdrawn by $\d+` could match nothing, so it always passed.

**Cause.** Only a literal beside the anchor was looked at.

**Fix.** Each part of a pattern is turned into the moves that it allows between four states, which are all that anchors care about. A part that allows
none is refused.

**Test.** `a_check_that_can_never_fail_is_refused`.

**Cost.** Such scenarios are refused.

**Found by** the review that began this round of fixes.
