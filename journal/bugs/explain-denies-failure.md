# `explain` said that a run no longer fails, though it replays

**How it showed.** With a process that may start late, or a `chaos.between` that begins late, `explain` ended with "the run no longer
fails".

**Cause.** The early end made the scenario invalid, and an invalid trial counted as going well. An early end also changed the failures that
chaos draws, which are fitted to its window.

**Fix.** An invalid short trial is tried again with a later end. No trial ends within the window of a chaos that has `may_fail`. Only the
whole scenario can show that a run no longer fails.

**Test.** `a_scenario_that_allows_no_early_end_is_explained_all_the_same` in `tests/tests/explain.rs`.

**Cost.** Longer trials for such scenarios.

**Found by** the review that began this round of fixes.
