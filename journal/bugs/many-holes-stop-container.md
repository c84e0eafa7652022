# Memory that was given back in many holes still counted

**How it showed.** A container filled 200 MiB, gave back every other page, and filled 120 MiB more. Its limit of 256 MiB stopped the run with `MemoryLimit`.

**Found by:** the author of [the fix for large reservations](memory-limit-misses-reservations.md).

**Cause.** Each hole in written memory takes two real mappings. So beyond 8,192 of them a small hole stayed writable, and had to count.

**Fix.** Such a hole makes the written pages around it read-only, up to the bounds of its chunk, and no longer counts. A store there opens that part again, and counts its holes, as a first store counts its whole chunk.
To open only the pages between two holes would be exact, but a loop over a heap with that many holes would fault at every store. Holes in executable memory count as before.

**Test.** `container_memory.rs`: `any_number_of_holes_give_memory_back_until_they_are_filled`.

**Cost.** One more fault after such a hole, only under a limit.
