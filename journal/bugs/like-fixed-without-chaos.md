# `hunt --like` called a bug fixed on trials with no fault

**How it showed.** A faster client ended before chaos began. The hunt printed that no fault had struck, and that the missing `fsync` was fixed.

**Cause.** Every trial counted, whatever had struck in it.

**Fix.** Fisher's test must also hold among only those trials, old and new, that had every kind of fault which some old failure had (`hunt/src/exposure.rs`). All delays count as one kind. The first try asked for the kinds that all old failures share. Those were only delays, since a kill showed the bug as well as a power cut.

**Test.** `trials_that_end_before_their_faults_show_no_fix` in `tests/tests/fix_trials.rs`, and a unit test in `hunt/src/odds.rs`.

**Cost.** A true fix can take a few more trials. A fault counts by its kind, and not by what the program was doing.

**Found by:** an independent test of hunts.
