# `sweep --verify` ran no new seed, and passed

**How it showed.** The check of the promises asked for 800 seeds with `--verify`, and the sweep ended with 361 and exit 0.

**Cause.** Two fixes met. After [one](rotten-trace-finished.md), `--verify` took its seeds from a survey of the whole store. After
[the other](store-names-millions.md), that survey lists only seeds that have a record.

**Fix.** The submitter adds every seed that it was asked for, whatever the survey holds.

**Test.** `a_sweep_that_verifies_also_runs_the_seeds_that_are_new` in `tests/tests/sweep.rs`.

**Cost.** Nothing.

**Found by** [the promise check](../promise-checks.md).
