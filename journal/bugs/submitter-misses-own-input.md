# A submitter ended for lack of its own file

**How it showed.** All keepers lost an input. When the attached submitter next ran a waiting seed, it exited with 4.

**Cause.** It restored inputs only on a worker's word.

**Fix.** It also does so when its own run misses one, and tries once more (`sweep/src/submitter/mod.rs`).

**Test.** `a_submitter_restores_an_input_that_it_misses_itself` in `tests/tests/workers/main.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
