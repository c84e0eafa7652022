# A repair turned two failures into passes

**How it showed.** Two failed seeds had lost their traces and their list of files. After an edit to one of the files, `sweep --verify` passed both with new digests.

**Cause.** A later run with other files hid such a result, so that it wouldn't be called nondeterministic.

**Fix.** No result hides another. Before a submitter adds any file, it makes one run for each view that is in doubt, and is refused unless that run has the view again (`unfounded.rs`).

**Test.** `a_failure_that_is_lost_with_its_list_of_files_admits_no_others` in `tests/tests/damage.rs`. An older test expected the replacement, and now expects the refusal.

**Cost.** One more run for each such view. A store in which a result was replaced already now shows both, as `NONDETERMINISTIC`.

**Found by:** an independent test of unusual cases.
