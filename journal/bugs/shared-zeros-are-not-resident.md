# Shared memory that was filled with zeros didn't count as resident

**How it showed.** A process filled 100 MiB of `MAP_SHARED` memory with zeros, and its figure in `/proc/self/statm` didn't grow.

**Found by** the author of [the fix for private memory](zeros-are-not-resident.md).

**Cause.** Only private pages had their first stores watched.

**Fix.** A watched host sees the first store through each shared mapping too. The upper bound that decides whether it must be watched is the pages of the memory file that are no holes.
So a snapshot now keeps a file's pages of zeros, and memory that has ever been erased counts in full for the bound. A page that was only read is still not resident, as for private memory.

**Test.** `host_figures.rs`: `so_is_shared_memory_that_was_filled_with_zeros`, with snapshots, packs and a budget, and `shared_memory_that_is_untouched_or_removed_is_not_resident`.

**Cost.** A process that asks for such a figure while it has 32 MiB of zeros, shared ones included, gets one more record. That changes its digest.
