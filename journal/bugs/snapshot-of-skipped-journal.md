# A snapshot of a skipped keeper's whole disk ended the warning

**How it showed.** A and B confirmed ten facts. B went back to a backup, and went on with C `--without` A. A returned from an older snapshot of its disk, and the warning ended, though the facts were gone.

**Cause.** The warning ended on the word of one journal's [stamp](old-backup-ends-warning.md). A snapshot keeps all that a stamp names. No better stamp exists, since the disk is just what a crash at that moment would have left.

**Fix.** Two must agree (`fleet/src/keeper/witness.rs`). Each founder says whether its own journal fits its stamp, and the note of the skip records whether a majority did. Only then does the return of an original end the warning, and otherwise only `--give-up`. To hide a loss, a founder must now have gone back to a snapshot too. That is a rollback of every keeper that had the fact, which with or without a skip only receipts show. Never to end the warning by itself was rejected: the usual skip, of a machine that was merely down, would always need an operator.

**Test.** `a_snapshot_of_a_skipped_keepers_whole_disk_does_not_hide_a_loss` in `tests/tests/keepers/skipping.rs`, and the fault `keeper_skipped_beside_backup` of the promise check.

**Cost.** If keepers went on without one while another had an empty or restored disk, the warning needs `--give-up` even after the true journal has returned.

**Found by:** the author of the stamp, while listing what it rests on.
