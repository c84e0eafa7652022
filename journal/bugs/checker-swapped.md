# A store's writers could replace the submitter's checker

**How it showed.** A sweep ran whatever had been put in `STORE/cache/contents/HASH`. The copy that is run lay in
`STORE/cache/.tidelock-scratch`, which they could replace too (K88).

**Cause.** `Contents::read` left the check of the hash to its callers, and one forgot it.

**Fix.** Stores implement only `fetch`, whose bytes nothing but `Contents::read` can get at, and that always checks them. A local
sweep's scratch folder is in the user's private cache.

**Test.** `confinement.rs`: `the_writers_of_a_store_can_not_replace_the_submitters_checker`.

**Cost.** The runs that a local sweep has not stored yet take room in `~/.cache/tidelock`, and not on the store's disk.

**Found by** the review that began this round of fixes.
