# Refused mappings used up the host's memory file

**How it showed.** After 33,000 refused calls the run ended with "too many files".

**Cause.** Shared anonymous memory got its extent before the request was checked, and extents are never reused.

**Fix.** The checks come first.

**Test.** The guest `memory_stores.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
