# Runs without a result cost a hunt nothing

With livelocks, a hunt of 2 core-seconds took over a hundred.

**Cause.** Only results had a cost.

**Fix.** The record of a failed attempt says how long it took, and that is charged to `--core-time`. A run without a result counts towards `--runs`.

**Test.** `runs_that_give_no_result_use_up_the_core_time` in `tests/tests/hunt.rs`.

**Cost.** A new kind of record. A failed attempt is charged its wall time, which on a busy machine is more than its processor time.

**Found by** the review that began this round of fixes.
