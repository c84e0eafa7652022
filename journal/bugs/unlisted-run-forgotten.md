# A run whose layer was lost with its witness could be forgotten

Such a run [doesn't count](stalled-write-of-old-files.md) until the store has its files again. Three readers took that for its absence.

**How it showed.**

- A hunt that had spent its budget said "0 found" and exited with 0, where it had found a failure before.
- `collect` deleted a batch that held such a run, if another of its runs had a later copy.
- After a repair, no witness had the run's mark. If its trace then rotted, the run vanished, and `verify` passed.

**Cause.** The first two looked only at the runs that count. In the third, a run with no manifest to judge it by was taken for one of other files.

**Fix.** All three are *unlisted* runs. One of those is in doubt, so a hunt makes it again. `verify` names it, and `collect` keeps its batch, until the run is finished.

**Tests.** `a_hunt_does_not_forget_a_failure_whose_layer_is_lost_with_its_witness` and `rot_is_named_in_a_run_whose_mark_no_witness_has` in `tests/tests/stores.rs`, and
`a_batch_is_not_collected_while_one_of_its_runs_lacks_a_layer` in `crates/sweep/src/tests/marks.rs`.

**Cost.** `collect` leaves a rotten run whose mark no witness has.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
