# Copied bytes that completed a new line were left out of it

**How it showed.** `printf 'check: ' > b.log; cat a.log >> b.log` left `check: FAILED` in a log, and `must_not_print` passed.

**Cause.** [A copy](rotation-makes-ready.md) was passed over whole.

**Fix.** Up to its first newline, a copy belongs to the line that it goes on with, if any of that line is new.

**Test.** `logs::copied_bytes_that_complete_a_new_line_are_a_part_of_it`.

**Cost.** None.

**Found by:** not recorded.
