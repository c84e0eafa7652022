# An object that could never be read was called whole

**How it showed.** A bucket answered 500 for one blob. The status said "whole", `results` said passed, and `fleet audit` never ended.

**Cause.** A look that failed left the earlier finding in force, and in a bucket never counted against the copy.

**Fix.** A failed look revokes the finding, and so does a size that takes over 3 s. After 10 s the audit reads another copy from there. If that comes whole and the first fails again, the first is lost. If not, nothing is known, and `fleet audit` ends with 1 (`fleet/src/audit/chores.rs`).

**Test.** `an_object_that_cannot_be_read_is_lost_only_if_another_can` in `tests/tests/shelves/bucket.rs`.

**Cost.** One more read after each failure that has lasted.

**Found by:** an independent test of the fleet.
