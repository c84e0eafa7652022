# `collect` took many minutes once a shelf had been lost

**How it showed.** On a store of 13,800 runs, whose fleet had lost shelves and mended that, it had not ended after 400 s.

**Cause.** For each lost copy it unpacked and verified every run of the blob, one after another, though a whole copy of that very blob was there.

**Fix.** Such a copy settles it. Otherwise each run is verified once, and eight blobs are looked at together, of which [only one is unpacked](collect-needs-eightfold-room.md) (`store/src/collect.rs`). The same store then took 13 s.

**Test.** `collect_unpacks_no_run_to_free_a_lost_copy_that_has_been_replaced` in `tests/tests/workers/recovery.rs`.

**Cost.** None known.

**Found by:** the promise check, with seed 8803.
