# Full keepers hid the shelves that a client's plan lacked

**How it showed.** While full keepers answered only reads, no run could be fetched from a shelf that was newer than the reader's plan.

**Cause.** Only the elected keeper gave addresses, and full keepers elect none.

**Fix.** The ledger now names every shelf that has started, planned or not, and a reader looks there (`fleet/src/shelves/mod.rs`).

**Test.** `results_are_listed_by_a_lone_keeper_that_starts_on_a_full_disk` in `tests/tests/keepers/disks.rs`.

**Cost.** One fact for each planned shelf.

**Found by:** an independent test of the fixes to stores and fleets.
