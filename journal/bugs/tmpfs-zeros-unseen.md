# On tmpfs a hole could stay a hole in a very scattered loop

**How it showed.** A loop kept coming back to over 12,288 separate runs of a sparse file on tmpfs. After some 100,000 repeated faults, a hole beside those runs that was only loaded from, or got only zeros, stayed a hole. Linux gives it a page.

**Cause.** Each run takes two of a process's 65,530 real mappings, so the holes between them were opened, and stores there were found by their bytes.

**Tried.** To give pages to all those holes showed 19,808 pages for 14,000, whatever was stored. Whether the real page exists depends on the machine, so asking the real kernel would break replays.

**Fix.** Holes stay closed, [as on the disk](scattered-zeros-take-no-room.md), which has the cost.

**Test.** The guest `memory_sparse_loop`.

**Found by:** not recorded.
