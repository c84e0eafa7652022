# Two retirements at once left one shelf

**How it showed.** Both were carried out, which can't be undone, and no run finished until a shelf was added.

**Cause.** Each call checked that two machines would be left, and then committed, with no lock between.

**Fix.** The elected keeper holds a lock from the check until the fact is applied (`fleet/src/audit/calls.rs`).

**Test.** `of_retirements_at_once_only_those_succeed_that_leave_two_machines` in `tests/tests/shelves/writing.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
