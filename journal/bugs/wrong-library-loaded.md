# The linker was handed another library than it had asked for

**How it showed.** With `LD_LIBRARY_PATH` naming the system's directory, the copy in `/usr/local/lib` ran.

**Cause.** While the cache was mapped, every open in a default directory was taken for the search that follows a miss in the cache.

**Fix.** The linker's cache has every name that it will look for, so its opens are left alone. Only a search that a constructor starts within
`dlopen` is still redirected, and it stops the run if two files could be meant.

**Test.** `the_search_path_outranks_the_cache` and `a_search_within_a_search_finds_the_same_code_or_stops_by_name` in `libraries.rs`.

**Cost.** The new stop `NestedLibrarySearch`.

**Found by** the review that began this round of fixes.
