# A bad link to the elected keeper had every copy recorded as lost

**How it showed.** The link dropped packets over 1,400 bytes. After 65 s `results` called confirmed runs lost, which that very reader could fetch.

**Cause.** Any failure that lasted 10 s was taken for damage, if the shelf answered its small probes.

**Fix.** [The same rule](unreadable-object-called-whole.md) as for a bucket: failures count only after a copy of a like size has come whole by that way. A shelf now reports a bad sector by a status of its own.

**Test.** `copies_that_cannot_be_looked_at_neither_count_nor_are_lost` in `fleet/src/audit/tests.rs`, and `a_shelf_that_serves_no_bytes_loses_no_copy_but_a_bad_sector_does` in `tests/tests/shelves/disks.rs`.

**Cost.** A blob whose copies all hang is not made again until one of them has a verdict, or its shelves are stopped.

**Found by:** an independent test of the fleet.
