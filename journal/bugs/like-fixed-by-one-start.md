# `hunt --like --fork-at` called an unchanged bug fixed

**How it showed.** A third of all starts led to a failure. A rebuild that fixed nothing had another start, and the hunt said "fixed … less than once in a billion times".

**Cause.** Forked trials share one start, which is one sample on each side. Fisher's test took them for 20 and 40.

**Fix.** Forked trials can say `not fixed`, and otherwise say `not shown`. The old programs are not measured, and no bound is given. To drop the fork in silence would have tested another scenario than the one asked for.

**Test.** `trials_that_share_one_start_show_no_fix` in `tests/tests/fix_trials.rs`.

**Cost.** To show a fix, each trial must pay for its own start.

**Found by:** an independent test of hunts.
