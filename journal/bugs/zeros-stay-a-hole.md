# A hole could stay a hole after a store of zeros

**How it showed.** A process stored into 8,192 separate runs of pages within 4 ms, and then stored only zeros into a hole. On ext4 that page has a block. Here `st_blocks` and `SEEK_DATA` still showed a hole.

**Cause.** With so many runs [the whole mapping was opened](store-dated-late.md) for 4 ms, and its stores were found by their bytes.

**Fix.** Only pages that have a block are opened, so the first store into a hole is always seen. A loop that keeps coming back to over 12,288 runs with holes between them
would then fault at every store. So after some 100,000 such faults its stores give blocks to whole folios, which double, up to 2 MiB, until the runs are few enough. ext4 with large folios does that too: on a real one, 8,192 stores into every other page
gave blocks to 15,360 pages, and 16 stores under `MADV_HUGEPAGE` to 8,192. Those spare blocks don't count against the host's 4 GiB, so no write is refused for them. [On tmpfs it is otherwise](tmpfs-zeros-unseen.md).

[The folios are gone again](scattered-zeros-take-no-room.md).

**Test.** The guest `memory_scattered_zeros`.

**Cost.** Such a loop now shows more blocks than it has stored into, where the count used to be exact unless it stored zeros: 30,000 pages of a 16 GiB file, stored into 333 times each, show about 11 GiB for 117 MiB. A real ext4 with large folios showed 14.6 GiB for such a loop.
Such runs take up to 24,576 real mappings where they took 16,384, unless the process has [many of its own](runs-crowd-out-mappings.md). A sparse file fills more slowly: 3 million random stores into 256 MiB took 3.9 s of CPU for 2.2.

**Found by:** not recorded.
