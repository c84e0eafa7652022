# A seed was reported before its record was synced

In a folder, `results` and a resumed sweep reported a record whose writer had been killed between the rename and the sync. A power cut could take it
back.

**Cause.** Only writers synced.

**Fix.** A listing syncs every directory on the way to what it has found, after it has read them. Beyond 1,000 directories it syncs the file system
once.

**Test.** `nothing_is_reported_before_its_directory_is_synced` in `tests/tests/stores.rs`.

**Cost.** One `fsync` of a clean directory for each that is listed.

**Found by** the review that began this round of fixes.
