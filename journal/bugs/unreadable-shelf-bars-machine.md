# An unreadable shelf kept copies from its whole machine

**How it showed.** By reading: of two machines, one has a shelf that can read no copy, and gets a new disk as a further shelf. No blob is copied there, so the fleet is never whole and `fleet retire` never returns.

**Cause.** The audit passed over every shelf on the machine of a copy that keeps failing.

**Fix.** It passes over only that shelf, once the copy has stopped counting (`fleet/src/audit/steps.rs`).

**Test.** `a_shelf_that_can_read_nothing_is_replaced_by_another_of_its_machine` in `fleet/src/audit/tests.rs`.

**Cost.** If the way to the machine is at fault, each of its shelves may get one needless copy.

**Found by:** an independent test of the fleet's fixes.
