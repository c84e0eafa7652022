# The audit called a fleet whole without a run that had been forgiven

**Found by** a review of the code.

**How it showed.** It was only read. A run that had strayed, or had a second verdict with no trace, counted as nondeterministic for good. Once that attempt was forgiven, workers would make the run again if its trace was lost, but the audit called it irreplaceable, and the fleet whole meanwhile.

**Fix.** The audit keeps a hash of each attempt, and leaves out those that a `Forgiven` names, in whatever order they come, by the rule of a run's history: no result with a trace is ever void.

**Test.** `a_lost_run_that_strays_when_it_is_made_again_is_not_waited_for` in `crates/fleet/src/audit/tests/rules.rs`.

**Cost.** About 60 bytes for each result of a sweep that the audit has open.
