# A full disk refused to overwrite an installed file

**How it showed.** The first write to a file of a template or a bind gave `ENOSPC` under `disk_full`.

**Cause.** The fault asked what the quota asks: how much memory the write takes.

**Fix.** It asks for the first page with no block, and an installed file has all of its blocks.

**Test.** `a_full_disk_takes_writes_to_installed_pages_and_to_those_that_were_stored_into` in `disk_faults.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
