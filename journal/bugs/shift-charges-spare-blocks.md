# A collapse or an insert could fill the disk

**How it showed.** A scattered loop had given a file 6 GiB of [spare blocks](zeros-stay-a-hole.md) for 78 MiB of pages. After `FALLOC_FL_INSERT_RANGE`, a write to another file gave `ENOSPC`.

**Cause.** [A shift](shift-loses-blocks.md) moved them as written blocks, which count against the host's 4 GiB.

**Fix.** They stay spare unless they hold something, and don't reach the device, so a power cut doesn't charge them either.

**Test.** `a_scattered_loop_gets_no_spare_blocks_even_when_its_pages_move` in `memory.rs`.

**Cost.** None.

**Found by:** not recorded.
