# A full disk refused to overwrite pages that had blocks

**How it showed.** `ENOSPC` in the zeros of a prepared file, and in pages that had been stored through a mapping.

**Cause.** Copying up left out zeros, and the map of pages never learnt of stores.

**Fix.** The map keeps the installed pages, without charging for the zeros, and looks for stores before it refuses a write.

**Test.** `a_full_disk_takes_writes_to_installed_pages_and_to_those_that_were_stored_into` in `disk_faults.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
