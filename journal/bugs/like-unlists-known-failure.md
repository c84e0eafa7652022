# `hunt --like` took a known failure for the bug

**How it showed.** After a true fix it said `not fixed`, because the failing run also had a common, listed failure.

**Cause.** All of that run's signatures were looked for, and taken off the list.

**Fix.** It looks for those that the list lacks, and for all only if it lacks none.

**Test.** `a_known_failure_of_the_same_run_is_not_what_the_fix_is_for` in `fix_trials.rs`.

**Found by** an independent test of nightly hunts.
