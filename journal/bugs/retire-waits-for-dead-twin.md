# Retiring a dead shelf waited for another dead one

**Found by:** an independent test of the fleet.

**How it showed.** Of three machines, one with two shelves died. `fleet retire` of the first never returned if any run had failed.

**Cause.** The other dead shelf counted as a place for the third copy, and a copy was given up only once it was replaced.

**Fix.** If no machine can take another copy, one on a retired, dead shelf is given up once two machines show theirs. Nothing is deleted.

**Test.** `a_dead_shelf_is_retired_without_waiting_for_another_dead_one` in `crates/fleet/src/audit/tests.rs`.

**Cost.** None.
