# A full disk under a mapped file was counted against the seed

**Found by:** an independent test of corner cases.

**How it showed.** The disk filled while a guest stored into a mapped file. The seed stayed set aside once there was room.

**Cause.** Whose fault an error was was found by searching its words for an errno's, and this one had none.

**Fix.** The shim says by its exit status whether the machine or the guests have stopped it. The engine turns that into a kind of error, and `Lack::of` reads only kinds.

**Test.** `a_seed_whose_mapped_file_fills_the_disk_needs_no_retry` in `tests/tests/machines_trouble.rs`.

**Cost.** None.
