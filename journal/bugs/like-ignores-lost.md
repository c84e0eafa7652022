# `hunt --like` left out the trials that never ended

**How it showed.** A "fix" that hung in 3 runs of 10 was called fixed, with a false bound.

**Cause.** The comparison was given only the trials that had a result.

**Fix.** With any lost trial the answer is "not shown". Lost trials, and those that failed in other ways, count as failures in the test and
in the bound.

**Test.** `a_fix_after_which_runs_give_no_result_is_not_shown` in `tests/tests/hunt.rs`, and a test in `crates/hunt/src/odds.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
