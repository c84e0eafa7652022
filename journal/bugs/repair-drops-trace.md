# A repair that keeps only failures didn't bring back a run whose record was damaged

**How it showed.** Under random damage, finished seeds were only screened after `sweep --verify --keep-failing-only`, and `fetch` refused them. `verify` passed once `collect` had run. Their verdicts were right.

**Cause.** [A run that has had a trace needs one under any policy](repair-only-screens.md), but only its record says that it had one.

**Fix.** A run with any damage needs a trace, even if it was also screened, and its job says so. That goes for every requested seed that a damaged batch spans.
`collect` keeps a damaged object until its seed is finished, and not only screened.

**Test.** `a_repair_that_keeps_only_failures_brings_back_a_run_whose_record_is_damaged` in `tests/tests/stores.rs`.

**Cost.** Seeds that were only screened get a trace too, if their record or batch is damaged.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
