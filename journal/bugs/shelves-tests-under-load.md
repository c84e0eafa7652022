# Three tests of shelves failed on a loaded machine

**How it showed.** In one CI, with a load of 150 on 32 cores, a power cut seemed to lose confirmed copies, a write got 409, and a shelf without root never answered. All three were faults of the tests.

**Causes and fixes.**

- *The power cut.* The kernel's log has no unmount and no recovery between the cut and the check. A mount namespace that another process had made still held the dead file system, `mount` gave that back for the same image, and every read failed. `LoopDisk` now mounts a copy of the image.
- *The write.* nginx deletes a dead client's upload, and only then frees its name. The test wrote to that name as soon as the file was gone. It now also demands that the name comes free. Tidelock never writes to a name twice.
- *The shelf without root.* Its log was not kept, so the cause is inferred: the test copied the program itself, and a child that another thread had just started held the copy open, so that it was too busy to run. `cp` now makes the copy, and a shelf that ends fails the test at once, with its log.

**Test.** `a_disk_comes_back_while_another_mount_namespace_holds_it` in `tests/src/loop_disk.rs`.

**Found by** CI.
