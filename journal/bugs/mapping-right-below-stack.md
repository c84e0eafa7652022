# A mapping was put right below a stack

**How it showed.** After an `mmap` with a hint just below the main stack, a program crashed in a recursion that Linux allows. A `MAP_GROWSDOWN` mapping got its next neighbour right below it, and so could never grow.

**Cause.** Linux keeps 1 MiB below each stack free of mappings that have no fixed address. We didn't.

**Fix.** Now we do. And `mprotect` with `PROT_GROWSDOWN` may start in that gap.

**Test.** The guest `memory_growing_stack`.

**Cost.** Mappings that follow one with `MAP_GROWSDOWN` have other addresses.

**Found by:** not recorded.
