# The zombie of a `grep` failed a healthy server

**How it showed.** `exec server <(grep …)` failed the run when nothing matched.

**Cause.** Every failed zombie was judged at the end.

**Fix.** One whose stdout is a pipe, or closed, as `grep` leaves it, is not, since its output was what its parent wanted.

**Test.** `a_command_whose_output_was_all_that_mattered_may_stay_a_zombie` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the new life cycle.
