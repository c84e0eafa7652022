# A process that lived long took the caches past their limits

**How it showed.** By reading: a worker could add any number of patches and images.

**Cause.** Old entries were removed once in a process's life, before its first new one.

**Fix.** They are removed again whenever the process has added an eighth of the limit.

**Test.** `one_process_that_keeps_adding_stays_near_the_limit` in `crates/inputs/src/cache_folder.rs`.

**Cost.** One listing of the folder for each eighth.

**Found by** an independent test of the core, by reading.
