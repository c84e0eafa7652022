# A worker's facts had all copies of a failing run deleted

**How it showed.** A few facts named another sweep's copies as spare ones of this sweep. The owner's `collect` then deleted them.

**Cause.** `collect` and expiry believed the ledger about what a blob holds, and any worker may write that.

**Fix.** Facts only say where to look. The head of the copy itself must name this sweep, and gives its runs. `collect` unpacks and verifies each of those from the better blob first.

**Test.** `another_sweeps_copy_is_neither_collected_nor_expired` and `a_copy_is_not_spare_for_a_blob_that_has_only_its_results` in `crates/sweep/src/tests/claims.rs`.

**Cost.** Two small reads for each copy that goes, and one verification for each spare run. Not measured. On a fleet, a copy stays if no copy of its blob has a readable head.

**Found by:** an independent test of the fleet's roles.
