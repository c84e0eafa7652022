# A lost nondeterministic run kept a fleet from ever being whole

**How it showed.** Once every trace of a `NONDETERMINISTIC` seed was lost, `fleet status` said for good that a run was lost until workers had made it again. `results` said that both traces were kept.

**Cause.** The audit waited for every run with no copy. Workers make none again that has diverged, since it has no result to restore.

**Fix.** The audit follows which runs have diverged (`audit/divergence.rs`). It counts those that are lost apart, as `irreplaceable_runs`, and doesn't wait for them. The seed stays `NONDETERMINISTIC`.
To make such a run again would give a third trace that shows neither of the first two, or none at all if it strays again.

**Test.** `sweeps::a_fleet_that_has_lost_a_nondeterministic_run_says_so_and_becomes_whole` in `tests/tests/shelves`, and `a_lost_run_that_strays_when_it_is_made_again_is_not_waited_for` among the audit's own.

**Cost.** The elected keeper holds about 30 bytes more for each run.

**Found by** an independent test of the fleet, by reading.
