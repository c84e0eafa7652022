# A shelf couldn't start on a disk that had failed

**How it showed.** ext4 had turned read-only after an error. The shelf exited with 2, so its readable copies were out of reach.

**Cause.** There a sync fails with `EROFS`, which it doesn't after a remount.

**Fix.** That error no longer stops a start (`fleet/src/shelf/folder.rs`). The trial writes keep the shelf closed, and the fleet from being whole.

**Test.** `a_disk_that_an_error_has_turned_read_only_still_serves_after_a_restart` in `tests/tests/shelves/starting.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
