# A seed of which only a rerun was left was screened for ever

**How it showed.** Rot took the result of an expired seed that had a rerun. `sweep --screen --verify` then ran that seed without end, and the journal grew.

**Cause.** A screened pass doesn't count beside an exact result, and a rerun is no result by itself.

**Fix.** A seed that has any exact result isn't screened.

**Test.** `a_seed_of_which_only_a_rerun_is_left_gets_a_result_from_a_screening_sweep` in `tests/tests/damage.rs`.

**Cost.** None.

**Found by:** an independent test of the stores' repair.
