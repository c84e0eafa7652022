# A disk that filled up never cut a write short

**How it showed.** A log that ignored the count of its writes confirmed a torn record under `disk_full`, but passed when `disk_size` ran out. `ENOSPC` came with 44 KiB free.

**Cause.** The fault and the size were checked in two places. The size was checked for each piece of 64 KiB, which was taken whole or not at all.

**Fix.** [One rule](../room.md) gives the first page for which no block is left. A write ends before it, and a direct write fails whole. A `fallocate` that fails keeps what it got, and `mkdir` and long links need a free block.

**Test.** `room::random_calls_on_a_small_disk_end_as_on_ext4` and `a_direct_write_is_not_cut_short`.

**Cost.** A few more look-ups in sets of pages when a file gets blocks. Not measured.

**Found by:** an independent test of the kernel.
