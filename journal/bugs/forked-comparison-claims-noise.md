# A comparison of forks called noise a difference

**How it showed.** Two variants that differed only in a salt were compared with `--fork-at 5s`, over ten seeds. The median was `higher`, by "+58.7% to +58.7%". Without the fork, no difference was shown.

**Cause.** The test takes each seed for an independent trial. With a fork, each variant has one start, so the noise of that start is the same difference in every seed. The start also decides the regions and overlays, so leaving out its samples would not do.

**Fix.** `compare` refuses `--fork-at`, and a scenario with a `fork`.

**Test.** `seeds_that_share_their_start_are_refused` in `tests/tests/compare.rs`.

**Cost.** Each seed of a comparison pays for its own start.

**Found by** an independent test of comparisons.
