# The page on `verify` misdescribed its check of bandwidth (K72)

**How it showed.** It said that bits count against the rate at the start of a crossing, and that rates come from the scenario.

**Cause.** The page was wrong. They count against the lowest rate during the crossing, which is stricter, and rates come from the table that
was drawn from the scenario before the run.

**Fix.** The page says so.

**Test.** None: no code changed.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K72).
