# Two faults with a `between` swapped places when written out

**How it showed.** `trace scenario` of a run with chaos gave another digest, if one line set off two faults, and one had `on_hosts` and `between`.

**Cause.** Triggers were ordered by their start, and a strike is written with none.

**Fix.** Triggers keep the list's order, [in every scenario](late-entry-reorders-triggers.md).

**Test.** `fault_draws::faults_that_one_line_or_call_sets_off_are_written_in_their_order`.

**Cost.** Scenarios may share fewer snapshots, since late triggers are no longer last.

**Found by:** the author of [the earlier fix](written-triggers-swap.md).
