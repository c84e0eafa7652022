# `hunt --like` never called a hang fixed

**How it showed.** 20 of 124 old trials hung and none of 300 new ones, and it said that 0 had the kinds of fault of an old failure.

**Cause.** A run that hangs goes on until the stop time, and collects every kind. One that passes ends early, by `stop_after`.

**Fix.** With `stop_after`, a failure that outlasts all old passes counts with the kinds that had struck when half of those had ended, and at least with its first.

**Test.** `fix_trials::the_faults_that_a_hang_collects_are_not_asked_of_its_fix`.

**Cost.** The fault that caused a hang is not asked of the new trials if it came later than that. The plain comparison of rates still applies.

**Found by:** an independent test of hunts and tools.
