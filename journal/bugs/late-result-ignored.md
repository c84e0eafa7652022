# A sweep threw away a late result that disagreed

It exited with 0, while the store said NONDETERMINISTIC.

**Cause.** Records of a run that was no longer outstanding were dropped.

**Fix.** The submitter keeps all that it reads, and when it ends it reads whatever else the store has gained. Its totals and its status come from
that.

**Test.** `a_late_result_that_disagrees_is_in_the_verdict` in `tests/tests/workers.rs`.

**Cost.** One more listing of the store.

**Found by** the review that began this round of fixes.
