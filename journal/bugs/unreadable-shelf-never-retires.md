# A shelf that could read no copy could not be retired

**How it showed.** A shelf's backup was restored with another owner. Its blobs got other copies, but `fleet retire` never returned.

**Cause.** With no readable copy beside it, a failing copy is never blamed, and so stayed sound. The audit gave up only copies on dead shelves.

**Fix.** A copy that a retired shelf has failed to read for 30 s is treated as on a dead shelf: it is given up once it is replaced, and nobody waits for it
(`Seen::is_beyond_reach` in `fleet/src/audit/steps.rs`). Its file stays while it can't be read.

**Test.** `a_retired_shelf_that_can_read_nothing_is_done_with_once_its_copies_are_replaced` in `fleet/src/audit/tests.rs`.

**Cost.** None known.

**Found by:** an independent test of the fleet's fixes.
