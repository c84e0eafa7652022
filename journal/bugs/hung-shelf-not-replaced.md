# A shelf whose disk hung was not replaced

**How it showed.** The reads of one shelf hung, and 75 s later its blobs were still short of a copy. Once it was killed, they were copied.

**Cause.** A probe reads nothing from the disk, so the shelf never seemed silent. Each copy had to time out by itself, in one of the audit's 32 places.

**Fix.** A shelf that says that the trial of its disk hangs counts as silent (`unless_hung` in `fleet/src/audit/inventory.rs`). One that only refuses writes still counts.

**Test.** `a_shelf_whose_disk_hangs_is_replaced_but_one_that_only_refuses_writes_is_not` in `fleet/src/audit/tests.rs`.

**Cost.** After a stall of over 10 s, the sizes on that shelf are checked again. Not measured.

**Found by:** an independent test of the fleet's fixes.
