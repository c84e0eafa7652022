# A sweep uploaded bound files that no guest opened

**How it showed.** Compose secrets were in the store of a sweep whose guests never read them.

**Cause.** Every file that was looked at while the scenario was resolved was taken for a program.

**Fix.** The resolver names the programs that it chose, and only those are uploaded at the start.

**Test.** `confinement.rs`: `a_sweep_uploads_no_file_that_was_only_looked_at`.

**Cost.** A bound file is now added when a run on the submitter reads it, like any other input.

**Found by** the review that began this round of fixes.
