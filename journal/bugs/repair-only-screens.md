# `sweep --verify --keep-failing-only` didn't replace a rotten trace

**How it showed.** Under random commands and damage. A finished seed was made again as only screened, so `collect` kept the rotten copy, and `verify`
went on failing after the repair.

**Cause.** The repair followed the sweep's policy for new seeds.

**Fix.** A run that has had a trace needs one under any policy, and a worker keeps it.

**Test.** `a_sweep_that_keeps_only_failures_still_replaces_a_rotten_trace` in `tests/tests/stores.rs`.

**Cost.** Nothing.

**Found by** a random test; whose is not recorded.
