# A store on full file systems confirmed writes, and then lacked them

**How it showed.** Another file filled the file system of each node, and the store answered 100 more writes with 200. The nodes were stopped, given room and started. All 100 were gone, and `store status` exited with 0.

**Found by** an independent tester who played the operator.

**Cause.** `osd/block` is sparse, so a write into a hole got `ENOSPC`. Ceph wrote its log through the page cache, and [ignores the result](held-write-fails.md) of such a write. The flush that followed had nothing to do, and succeeded.

**Fix** (`store/configuration.rs`). `bluefs_buffered_io` is off. The log is then written as objects are, asynchronously, and any failure ends the OSD before it confirms. That covers `EIO` too. The node tries again until there is room.

**Test.** `no_write_that_a_full_file_system_has_refused_is_confirmed` in `tests/tests/gate.rs`, which makes the unchecked call fail. The tester's script, with real file systems, was run again.

**Cost.** The OSD reads its database past the page cache, so large listings depend on its own cache. That was not measured. Writes of 20 KB took as long as before.

**What it rests on.** Ceph also ignores a failure to rewrite the block that says where its log begins. That block is no hole, so it takes a failing device, or a full file system that copies on write.
