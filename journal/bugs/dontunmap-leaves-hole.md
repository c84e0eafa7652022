# `MREMAP_DONTUNMAP` unmapped a read-only installed file

**How it showed.** A load from the old range raised `SIGSEGV`, and an `mprotect` of it ended the run with exit code 4.

**Cause.** The real pages had moved, but the kernel's list still had the mapping, so it took the real one to be there too.

**Fix.** The range leaves the list before it is mapped again.

**Test.** The guest `memory_left_behind`.

**Cost.** None.

**Found by:** an independent test of the core.
