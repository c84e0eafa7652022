# `no_lost_writes` passed when the final read failed

**How it showed.** With 99 of 100 acknowledged adds never seen again, the run passed.

**Cause.** The check took the last read that had succeeded, and asked only that it follow the first acknowledged write.

**Fix.** The check is undecided if an acknowledged write is neither followed nor shown by that read, or if a later read did not succeed.

**Test.** `an_early_read_does_not_stand_in_for_the_final_one`, `a_final_read_that_fails_is_no_pass`.

**Cost.** A workload that is still writing or reading when the run ends is now undecided. It must end with a read, as the documents always said.

**Found by** the review that began this round of fixes.
