# A screen's failure was lost if its worker was killed, or if a checker had found it

**How it showed.** A screen failed, and its worker died during the exact run. The store had no trace of the failure, and the next screen need not have it, since a screen sees the real processor.
A hunt whose budget ended at that moment lost it too. And a checker's failure of a screen was never listed if the exact run gave no result.

**Cause.** [The first fix](screens-failure-lost-to-a-second-try.md) recorded a screen's failures only afterwards. It left out a checker's, since nothing could tell later whether the machine's trouble had caused them.

**Fix.** A screen's failures and its digest go into the ledger before the exact run begins. They are unconfirmed until an exact result has them, or has that digest: then the screen was the same run, and only its checker has erred.
The seed's next try is exact at once. With `--known`, a known signature whose exact run was cut off is not new.

**Tests.** `a_screens_failure_outlasts_a_worker_that_is_killed_during_the_exact_run` in `workers`, and `so_does_a_failure_that_a_checker_has_found_in_a_screen` and the one after it in `screen.rs`.

**Found by** an independent test of screening.
