# A run in a folder whose name isn't UTF-8 could not be replayed

**How it showed.** It was stored as finished, and named a folder that didn't exist.

**Cause.** The manifest, and the scenarios that `shrink` writes, name the folder in text.

**Fix.** Such a folder is refused before the run, with exit status 2.

**Test.** `a_folder_that_a_run_could_not_name_is_refused` in `tests/tests/views.rs`.

**Cost.** A scenario in such a folder must be moved.

**Found by** the review that began this round of fixes.
