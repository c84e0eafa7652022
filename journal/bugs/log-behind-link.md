# A directory of logs that became a link was no longer followed

**How it showed.** Lines written at the listed path were not seen, and `must_not_print` passed.

**Cause.** Only links to regular files were followed.

**Fix.** At each open and each new name, the listed paths and the links on them are resolved, and a file is known by every name that they give it.

**Test.** `a_log_is_followed_through_links_to_directories`.

**Cost.** A few more lookups at each open for writing, on hosts that have `logs`.

**Found by** the review that began this round of fixes.
