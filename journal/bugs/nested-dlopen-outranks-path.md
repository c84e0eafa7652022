# A constructor's `dlopen` took the cache's library before that of the search path

**How it showed.** With `LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu:/own`, a constructor within `dlopen` got a library from `/usr/local/lib`. Linux loads the one in `/own`.

**Cause.** Such a library is [handed over in a default directory](nested-dlopen-wrong-path.md), which the linker tries before its cache if a search path lists it.

**Fix.** Which of the two tries it is can't be told. So if `LD_LIBRARY_PATH` or a run path lists the directory, and any of them has another file of that name, the run stops with `NestedLibrarySearch`.

**Test.** `a_search_within_a_search_never_takes_the_cache_for_the_search_path` in `libraries.rs`.

**Cost.** That stop. Entries with `$LIB` or `$PLATFORM` are not expanded.

**Found by:** not recorded.
