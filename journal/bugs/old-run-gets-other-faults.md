# `trace scenario` gave an old run faults that it never had

**How it showed.** For a run of format 7 it printed other times and victims than `trace faults`.

**Cause.** The listed faults are drawn again, and [the draws had changed](fault-draws-follow-neighbour.md). The samples have only fixed times.

**Fix.** They are drawn as the run's format drew them.

**Test.** `fault_draws::a_run_of_format_7_is_written_with_the_faults_that_it_had`, on a run that the last release made.

**Cost.** `replay` of such a run uses this build's draws. To have the old faults, run what `trace scenario` prints.

**Found by:** an independent test of hunts and tools.
