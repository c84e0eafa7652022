# A wait from a clock that was ahead hid later ones

The seed was queued again and again, for a file that the submitter never supplied.

**Cause.** Only the last wait, by the workers' clocks, was looked at.

**Fix.** Submitters and workers look for any wait that the bundle can't answer.

**Test.** `a_wait_that_is_dated_in_the_future_hides_no_other` in `crates/sweep`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
