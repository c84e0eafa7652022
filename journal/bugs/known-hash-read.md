# Whoever knew the hash of a file could have it sent (K21)

**How it showed.** A stranger's run listed a private file with its hash, and `bundle`, `replay --out` or `shrink` copied it into the result.
A store that only named a hash was given the file by `fetch --bundle`, if another sweep had left it in the user's cache.

**Cause.** A matching hash was taken for a right to the file.

**Fix.** The cache records the runs that the user made. For any other run's folder, those three commands refuse files that are neither
installed software nor in the store that the run was fetched from, unless they are given `--allow-files`. A replay that
holds only what the original does is kept all the same. A store that is read without
its scenario has a part of the cache to itself.

**Test.** `confinement.rs`: `to_know_the_hash_of_a_file_gets_it_into_no_result` and `a_store_gets_no_file_by_naming_its_hash`.

**Cost.** The flag is also needed for one's own run once the cache or the store is gone. For a fetched run, the store is asked for its
programs. Readers no longer share downloads between sweeps. A store's writer could still test a guess at a file, which was [fixed later](store-tests-guess.md).

**Found by** the review that began this round of fixes (K21), among the problems that were already recorded.
