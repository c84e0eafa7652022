# A sweep's progress left out seeds that were stored

**Found by** this fix's author, from a report that progress had said "0 of 300". The report didn't say how, so it may have had another cause.

**How it showed.** A finished sweep that was resumed with a higher `--rerun-percent` began at "0 of 3 seeds". On a fleet the count also stood still while the submitter made a waiting seed itself, though the workers went on.

**Cause.** The bar moved when the submitter was done with a seed, which is after its second run.

**Fix.** It counts the seeds that need no result, by what has been read of the ledger.

**Test.** `progress_counts_the_stored_seeds_that_await_a_second_run` in `second_runs.rs`.
