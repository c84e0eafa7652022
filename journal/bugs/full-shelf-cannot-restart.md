# A shelf couldn't start on a full or read-only disk

**How it showed.** It exited with 2 at each start, so its whole copies couldn't be fetched.

**Cause.** It removed `uploads/` and made it anew, which takes a block.

**Fix.** It keeps that folder, and empties it as far as it can (`fleet/src/shelf/folder.rs`).

**Test.** `a_shelf_starts_on_a_disk_that_takes_no_write_and_gives_its_copies` in `tests/tests/shelves/disks.rs`.

**Cost.** None.

**Found by:** an independent test of the fixes to stores and fleets.
