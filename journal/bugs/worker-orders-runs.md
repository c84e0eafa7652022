# A worker could have seeds run that nobody ordered

**How it showed.** Results with no trace made the other workers run those seeds, in a sweep that had ended.

**Cause.** The dispatcher made every lost run again.

**Fix.** It does so only for a run that some order has named. A hunt's order now names its first run too, which the submitter makes itself.

**Test.** `a_lost_run_is_made_again_only_if_somebody_has_asked_for_it` in `crates/sweep/src/tests/dispatch/mod.rs`.

**Cost.** It left out [the first run of an earlier build's hunt](upgraded-hunt-loses-first-run.md). A forged result is still listed, as lost.

**Found by:** an independent test of the fleet's roles.
