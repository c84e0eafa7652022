# A skipped keeper's return undid a later setting of the retention

**Found by** an independent test of the fleet.

**How it showed.** Two keepers lost their disks and went on without the third. The owner turned the retention off. The third returned with an older setting, which deleted a new store.

**Cause.** The higher version won, and versions count settings in one ledger, not time.

**Fix.** A setting names those that it replaces. Settings that nothing replaces all hold, so a store is kept if any of them keeps it. See [the design](../in-doubt-keep-the-store.md).

**Test.** `a_returning_journal_does_not_undo_a_later_setting_of_the_retention` in `deletion/skipped.rs`, and the model.
