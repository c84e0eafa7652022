# A test let a branch replay to another digest

The test of a found branch accepted any exit status of `replay` but 2. This is K60.

**Cause.** It was written so; no replay was seen to differ.

**Fix.** It demands status 0 and "identical".

**Test.** `branches_find_what_takes_five_rare_steps_and_the_run_replays_from_nothing` in `tests/tests/hunt.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K60).
