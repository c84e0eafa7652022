# A write that had been made was called cancelled

**How it showed.** Under `slow_disk`, io_uring answered `ECANCELED` for a synchronous write whose bytes were in the file.

**Cause.** Any request that waited could be cancelled. But such a write first goes to the page cache, and only then waits for the device.

**Fix.** A request that waits for the device goes on, as on Linux. Its cancellation and its linked timeout get `EALREADY`, and `IORING_REGISTER_SYNC_CANCEL` waits for it.

**Test.** `slow_syncs::a_write_that_waits_for_the_disk_cannot_be_cancelled`.

**Cost.** None.

**Found by:** not known.
