# The audit vouched for a copy that had rotted on its disk

**How it showed.** `fleet audit` said that every copy was read in full. The other shelf's disk was replaced on that word, this one was rebooted, and the run was lost.

**Cause.** Shelves read through Linux's cache, which held what was lately written or audited.

**Fix.** A shelf drops a copy's pages before it serves all of it to anybody but a worker. A keeper does the same before it checks an input (`fleet/src/disk.rs`).

**Test.** `an_audit_reads_the_disk_and_not_its_cache` in `tests/tests/shelves/disks.rs`.

**Cost.** An audit and `verify` always go at the disks' speed. Not measured.

**Found by:** an independent test of the fleet.
