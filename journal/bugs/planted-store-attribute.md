# A run's extended attribute could name the user's store

**How it showed.** `replay` of a stranger's run that listed no inputs showed its guests all of that store's files.

**Cause.** The attribute travels with `cp -a` and `tar --xattrs`, and a store's source was not confined to the run's listing.

**Fix.** The store's location is kept only in the cache, by the hash of the manifest. Every replay is confined to what the run
lists, wherever its files come from.

**Test.** `confinement.rs`: `a_run_can_not_name_a_store_or_see_more_of_one_than_it_lists`.

**Cost.** `fetch` writes to the cache. A run that was fetched earlier, or whose record is deleted, must be fetched again if its
inputs have changed.

**Found by** the review that began this round of fixes.
