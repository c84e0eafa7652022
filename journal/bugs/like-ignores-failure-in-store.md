# `hunt --like` ignored a failure in its store

**How it showed.** It said `fixed`, and exited with 0, though a plain hunt had stored that very failure under an odd seed.

**Cause.** Only the runs that it would itself have chosen were read.

**Fix.** Every run that has failed in the store counts. Other searches' passes still don't.

**Test.** `a_failure_that_the_store_has_from_another_search_refutes_a_fix` in `fix_trials.rs`.

**Found by** an independent test of nightly hunts.
