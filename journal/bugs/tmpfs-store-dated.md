# A store on tmpfs dated its file where Linux's doesn't

**How it showed.** A program loaded from a page of a shared mapping on tmpfs, and then stored into it. Linux leaves the file's time alone, and we moved it. So did we for a page that was first stored into over 30 s ago.
And a load gave a hole no page.

**Cause.** Linux's tmpfs has no writeback, so a load maps its page writable, for good. We [saw every first store](store-dated-late.md), and no load.

**Fix.** A page on tmpfs is really inaccessible until it is first touched, by the guest or by a call. Only a store that comes first dates the file. A load also maps its neighbours within 64 KiB, as Linux's fault-around does, and with 8,192 runs any touch maps
those within 2 MiB, as with huge pages. `mprotect` and `mremap` keep what has been touched, `MADV_DONTNEED` and `fork` forget it, and `mlock` and `MAP_POPULATE` touch. [Some loads are still unseen](tmpfs-load-unseen.md).

**Test.** The guest `memory_tmpfs_touches`. In 60 random series of 200 steps on a shared mapping, `st_blocks` was Linux's after every step, and before the fix in none.

**Cost.** A fault for each hole that is loaded from, and for every 16 other pages: reading 256 MiB took 0.45 s of CPU for 0.39. But pages no longer become clean, so steady random stores into 256 MiB took 2.4 s for 7.3.

**Found by:** not recorded.
