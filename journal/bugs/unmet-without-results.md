# An assertion failed as never met, though a run without a result may have met it

**How it showed.** A resumed hunt left out 7 of 12 runs, which it [could not confirm](layer-names-seed.md). Only those had given a check its input. It said `failed: no run met the assertion`, and exited with 1, where the whole store passes.
`sweep`, `results` and `report` said `failed: no seed met` while seeds were set aside or still to be run.

**Cause.** A claim about all runs was judged on those that had a result. Sweeps and hunts each had their own code for it.

**Fix.** One function judges it for all four commands. While a run has no result or is left out, the assertion is undecided, and the exit status is that of the missing result: 2 or 4.

**Tests.** `an_assertion_that_only_runs_left_out_have_met_is_no_failure` in `unasked_seeds.rs`, and `an_assertion_is_undecided_while_a_seed_has_no_result` in `checks.rs`.

**Cost.** None.

**Found by:** not recorded.
