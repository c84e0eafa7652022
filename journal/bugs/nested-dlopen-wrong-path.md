# A library that a constructor opened within `dlopen` was told a false path

**How it showed.** `dladdr` named `/lib/x86_64-linux-gnu` for a library in `/usr/local/lib`, and one that used `$ORIGIN` stopped the run.

**Cause.** Its name is learnt [too late for the cache](dlopen-wrong-origin.md), so the file is handed over when the linker tries a default directory.

**Fix.** The linker copies the path out of its buffer after the `openat`, so the call puts the true one there. If that is longer than the one that was tried, the run stops with `NestedLibrarySearch`.

**Test.** `a_library_that_is_found_by_a_search_within_a_search_knows_its_place` in `libraries.rs`, which compares with Linux.

**Cost.** Such a library in a directory with a long name now stops the run, [unless a neighbour names it](far-neighbour-stops.md). The message says to name it in `LD_PRELOAD`.

**Found by:** not recorded.
