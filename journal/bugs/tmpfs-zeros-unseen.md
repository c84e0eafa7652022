# A limit: on tmpfs a hole can stay a hole in a very scattered loop

**How it shows.** A loop keeps coming back to over 12,288 separate runs of a sparse file on tmpfs. After some 100,000 repeated faults, a hole beside those runs that is only loaded from, or gets only zeros, stays a hole
([script](../../tests/limits/tmpfs-zeros-unseen/run.sh)). Linux gives it a page. All bytes are right.

**Cause.** Each run takes two of a process's 65,530 real mappings, so the holes between them are opened, and stores there are found by their bytes.

**Tried.** To give pages to all those holes, [as on the disk](zeros-stay-a-hole.md), showed 19,808 pages for 14,000, whatever was stored, and tmpfs has no large folios by default. The guest `memory_sparse_loop` tests that this is gone.
To leave the holes closed makes every store of the loop fault. Whether the real page exists depends on the machine, so asking the real kernel would break replays.

**Why it is a stated limit, and no open bug.** Every byte is right, and only a file's count of blocks can differ.

**Found by:** not recorded.
