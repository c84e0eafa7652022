# `hunt --like` called a hang fixed whose kill no longer struck

**How it showed.** Every old trial hung, and only a log line was reworded.

**Cause.** With no old pass, [a hang counted](like-never-calls-hang-fixed.md) only with its first fault, a harmless stall.

**Fix.** A hang always counts with its listed faults that need not strike. With no old pass, it also counts with the kinds that all old trials had.

**Test.** `fix_trials::a_hang_whose_strike_no_longer_comes_is_not_fixed`.

**Cost.** Such a listed fault that only hung runs last to meet gives `not shown`.

**Found by:** an independent test of earlier fixes.
