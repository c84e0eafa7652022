# A journal that was skipped during an upgrade stayed missing

**How it showed.** A keeper was down while the others were upgraded from 0.1.0 and went on without it. It returned with its own journal, and the fleet was never whole again.

**Cause.** Only a stamp showed a journal to be the original, and 0.1.0 wrote none.

**Fix.** 0.1.0 did record each vote, by making etcd's folder anew. With no stamp, a journal that was born before that is the original (`fleet/src/keeper/witness.rs`). A backup as the manual describes it, and any copy that keeps its files' times, fails that test. A copy of a whole folder of 0.1.0 with new times may pass, as under 0.1.0, and [the founders must still agree](snapshot-of-skipped-journal.md).

**Test.** `of_folders_from_before_stamps_only_the_skipped_one_itself_ends_the_warning` in `tests/tests/keepers/skipping.rs`. A fleet that 0.1.0 itself had run was tried too.

**Cost.** None.

**Found by:** an independent test of the fixes to the fleet.
