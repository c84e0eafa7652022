# Synced zeros lost their blocks in a power cut

**How it showed.** A program claimed the blocks of a mapped log by storing zeros, and synced it. After a power cut they were holes again, and under `disk_full` its next store raised `SIGBUS`.

**Cause.** Stores were found by comparing the cache with the device, and zeros don't differ from a hole.

**Fix.** A page that a store has given a block, and that has none on the device, is dirty whatever it holds. `sync` now also forgets which pages were writable, as `fsync` does, so later syncs don't compare them again.

**Test.** `room::zeros_that_were_stored_and_synced_keep_their_blocks`.

**Cost.** Not measured.

**Found by:** an independent test of the disk's fixes.
