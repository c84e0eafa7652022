# An elected keeper with a full disk mended no blob

**How it showed.** After a shelf had come back empty, every run stayed on one machine.

**Cause.** Each repair went through a temporary file on that keeper.

**Fix.** A repair flows from shelf to shelf. Its last piece is held back until the hash has matched, so a rotten source makes no copy (`fleet/src/shelves/wire.rs`).

**Test.** `a_keeper_needs_no_room_to_move_copies_and_none_waits_for_a_deletion_that_fails` in `tests/tests/shelves/disks.rs`.

**Cost.** The source is read once to check it, and again for each new copy. Not measured.

**Found by:** an independent test of the fleet.
