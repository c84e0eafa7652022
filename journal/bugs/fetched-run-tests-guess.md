# A fetched run told its store whether a guess at a file was right

**How it showed.** `replay`, `shrink`, `explain` and `debug` read a fetched run's store only if this machine's files differed from those that it lists, and `bundle` only if they didn't.
So a writer who can watch the store's reads could forge a failing run that lists any path, with the hash of a guess.

**Cause.** The store was the fallback, after the comparison.

**Fix.** The first command that uses a fetched run copies the store's inputs to the cache before it looks at this machine's files. No later one reads the store, even if that copy has failed.

**Test.** `confinement.rs`: `a_store_can_not_tell_from_its_reads_whether_a_fetched_run_has_guessed_a_file`.

**Cost.** A store's inputs are copied once even if this machine has them. If the store was away then, and the files have changed here, the run must be fetched again. In return a run outlasts its store.

**Found by:** not recorded.
