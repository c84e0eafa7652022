# `fleet plan` passed over plans that it couldn't read

**Found by** an independent test of the fleet.

**How it showed.** With a plan of mode 644, or one cut short, it renewed nothing and exited with 0.

**Cause.** Any error but a missing file meant that the plan could stay.

**Fix.** It names the file and exits with 2, before it changes anything.

**Test.** `a_plan_that_cannot_be_read_is_named_before_anything_changes` in `planner.rs`.
