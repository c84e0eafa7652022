# `hunt --like` called a bug fixed on trials with no fault

**How it showed.** A faster client ended before chaos began. The hunt printed that no fault had struck, and that the missing `fsync` was fixed.

**Cause.** Every trial counted, whatever had struck in it.

**Fix.** The kinds of fault that struck in every failure of the old programs are the suspects. Fisher's test must also hold among only those trials, old and new, in which all suspects struck (`hunt/src/exposure.rs`). To ask that each kind of the one failing run strikes somewhere would have passed on one lucky trial, and refused true fixes over a rare and harmless kind.

**Test.** `trials_that_end_before_their_faults_show_no_fix` in `tests/tests/fix_trials.rs`, and a unit test in `hunt/src/odds.rs`.

**Cost.** A true fix can take a few more trials. A fault counts by its kind, and not by what the program was doing.

**Found by:** an independent test of hunts.
