# A worker gave one store the files of another

**How it showed.** A store that listed a file by its hash, and didn't hold it, had it read by its guests on any worker that had it from an earlier sweep.

**Cause.** A worker took a file from its cache without asking the store.

**Fix.** It first checks that the store has that file. A cache for each sweep would have filled the disk of a worker that lives long.

**Test.** `workers.rs`: `a_worker_gives_a_store_no_file_that_it_has_from_another`.

**Cost.** A worker downloads a sweep's inputs each time that it joins, as it does with an empty cache.

**Found by:** not recorded.
