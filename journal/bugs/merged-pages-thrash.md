# A run read its merged pages from the disk for ever

**How it showed.** 3,900 Tors in 16 GiB fell to a fiftieth of real time, read 265 GiB from a file of 2.3, and said nothing.

**Cause.** Merged pages are page cache, which we took for spare memory. So idle private pages stayed, and Linux evicted merged ones that were in use. Each fault read a whole read-ahead, and only parked pages counted as thrashing.

**Fix.** [Room is kept for them](../merged-pages-in-the-page-cache.md), they are mapped with `MADV_RANDOM`, and a run that mostly waits for them ends with 4 and says what it needs.

**Test.** `idle_pages_are_parked_before_linux_evicts_merged_ones` in `ladder.rs`, and those in `engine/src/refaults.rs`. The Tors were not run again.

**Cost.** A run near the machine's limit parks sooner. One whose merged pages are idle took 3.2 s in place of 2.1.

**Found by:** an independent test that followed the README's story.
