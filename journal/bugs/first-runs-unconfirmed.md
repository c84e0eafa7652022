# A small sweep ran no seed twice

**How it showed.** With one seed in a hundred, 0 of 50 were run twice, so a scenario that is never deterministic passed, and a failure was reported that no second run had confirmed.

**Fix.** The order names its first run, which is in any sample. A worker marks a failure that is lower than any that it or its dispatcher knows, since a detached sweep has no submitter to do that.
A command that stops at a failure waits for both. `--rerun-percent 0` still means no reruns.

**What was rejected.** The marks of `--pack` are for each kind of failure on each worker, which on 1,000 workers is 1,000 reruns.

**Test.** The first five of `second_runs.rs`, and `a_detached_sweep_runs_its_first_seed_and_its_first_failure_twice` in `workers/blame.rs`.

**Cost.** Two runs, and a few more if failures end out of order. The first seed keeps its trace under `--keep-failing-only`.

**Found by** a review of the manual.
