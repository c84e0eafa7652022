# A hunt stored a failure, and exited with 0

The budget ended while the failed run awaited its rerun. The hunt said "0 found", also when it was resumed.

**Cause.** The totals were those of the runs that the guide had been shown, and it is shown a run only when that needs nothing more.

**Fix.** A hunt reads the store once more when it ends, and counts afresh from all that it has. The function that gives a sweep its exit status gives
the hunt's too.

**Test.** `a_failure_counts_while_it_awaits_its_rerun` in `tests/tests/hunt.rs`.

**Cost.** One more listing of the store.

**Found by** the review that began this round of fixes.
