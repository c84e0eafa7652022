# A constructor that opened its neighbour in a directory with a long name stopped the run

**How it showed.** Python loaded a library from `/usr/local/lib/x86_64-linux-gnu`, whose constructor opened another there. That had run, and since [the linker is told the true path](nested-dlopen-wrong-path.md) it stopped with `NestedLibrarySearch`.

**Cause.** The name came too late for the cache, and the path doesn't fit into the linker's buffer.

**Fix.** If a library that the cache finds in such a directory uses `dlopen`, the names of libraries among its bytes are put in the cache when it is mapped. A name that is computed, or that a library elsewhere holds, still stops the run.

**Test.** `a_constructor_opens_its_neighbour_in_a_directory_with_a_long_name` in `libraries.rs`, which compares with Linux.

**Cost.** Each host reads up to 64 MiB of such a library once, and the run depends on where the libraries that it names are, even if it opens none.

**Found by:** not recorded.
