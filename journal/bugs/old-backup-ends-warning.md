# A backup of a skipped journal ended the warning

**How it showed.** Two keepers went on `--without` the third, which alone had three confirmed seeds. It came back from a backup, and every command exited with 0 without them.

**Cause.** Any whole journal that wasn't empty was taken for the one that had been skipped.

**Fix.** A voter stamps its journal's inode, time of birth and position in `voted-with`, and only a journal that fits its stamp ends the warning (`fleet/src/keeper/witness.rs`). A snapshot of the whole disk keeps all three, so it still passes, as does a stamp that is written back in place with its journal.

**Test.** `a_backup_of_a_skipped_journal_does_not_end_the_warning` in `tests/tests/keepers/starts.rs`.

**Cost.** One small write, with no sync, for each commit; not measured. A skipped journal that was copied to another disk, or has no stamp yet, needs `--give-up` after its return.

**Found by:** an independent test of the fleet.
