# A store through a mapping was dated by the next look at its file

**How it showed.** A program stored into a shared mapping, slept and called `stat`. Linux gives the time of the store, and we gave that of the `stat`. A store that changed no byte
moved no time, and gave a hole no block.

**Cause.** Loads and stores make no call, so stores were [found by comparing bytes](mapped-write-mtime.md).

**Fix.** As in Linux, each address space has clean pages read-only, and the first store into one dates the file (`memory/watch.rs`). That also does the work of the watch on lost pages, whose stop is gone.
Each run of dirty pages takes real mappings. So at 8,192 runs all become clean, as by writeback. If they were all made within 4 ms, the whole mapping is opened instead, for 4 ms, while the clock that dates files stands still. [Holes are left out of that](zeros-stay-a-hole.md).

**Tried.** With no such fallback, a program that stored into every other page of 256 MiB ran out of real mappings. To open the whole mapping at every overflow, with 128 runs, made scattered stores in 256 MiB a hundred times slower: to protect it again is costly.

**Test.** The guest `memory_dated_stores`.

**Cost.** A first store takes 5 µs, or up to 20 with thousands of runs. Filling 256 MiB took 1.0 s of CPU for 0.65, and `getppid` 0.45 µs for 0.34 in such a process. The worst case is steady random stores into over 128 MiB,
where nearly all fault: a million in 256 MiB took 21 s for 0.75. But no sync or `stat` reads the file any more, so 200 small commits to 64 MiB took 0.3 s for 6.2. A counted thread's slice ends at each such fault, so its digests change.

**Found by:** not recorded.
