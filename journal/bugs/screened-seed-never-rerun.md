# A higher `--rerun-percent` passed over seeds that had kept no trace

**Found by:** a review of the code of sweeps.

**How it showed.** A sweep with `--keep-failing-only` was resumed with `--rerun-percent 100`. It compared none of the passed seeds, and passed.

**Cause.** Only a seed with a trace could lack a rerun.

**Fix.** A sampled seed with no trace is made again as its first run would have been, and then gets its rerun.

**Test.** `a_higher_share_of_reruns_also_takes_seeds_whose_traces_were_not_kept` in `crates/sweep/src/tests/mod.rs`.

**Cost.** None.
