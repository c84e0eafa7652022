# A listing could reach behind a link

**How it showed.** A store said that a link in `/usr` was a folder, and `shrink` copied a file from outside `/usr` into its
result.

**Cause.** A real folder was trusted to be asked only about paths that lead through folders, and let Linux follow any link on the
way.

**Fix.** A path is missing unless guests would see a folder at each step to it. That also keeps a listing out of runs, stores and
`/proc`.

**Test.** `confinement.rs`: `a_listing_can_not_reach_behind_a_link_or_into_a_run`.

**Cost.** One more `lstat` for each folder, once.

**Found by** the review that began this round of fixes.
