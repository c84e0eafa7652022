# A load on tmpfs was unseen if its mapping was executable

**How it showed.** A program loaded from a hole through an executable mapping of a file on tmpfs. Linux gives the hole a page, and if the mapping is shared, a later store there doesn't date the file. Here the hole stayed, and the store dated it.

**Cause.** [The fix for other mappings](tmpfs-store-dated.md) makes untouched pages inaccessible. It left out code, which the translator and the watchdog read at moments that depend on the machine.

**Fix.** Untouched pages of generated code are inaccessible too, and the translator is told that they aren't executable. So only a thread that really comes to one faults, and that fetch is its first touch.
Neither reader needs a way round the protection, since it looks only at code that has run. A touch now protects only the pages that it opens, or it would make all the translations of its run suspect.

Private mappings that had no holes when they were made, and patched programs, are still not watched. A hole that is punched beneath one stays a hole at a load.

**Test.** The guest `memory_tmpfs_code`.

**Cost.** A compiler that maps its code twice takes a fault for each 64 KiB that it first runs. A counted thread's slice ends there, so its digests change.

**Found by:** not recorded.
