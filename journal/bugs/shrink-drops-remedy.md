# `shrink` left a scenario that fails with the bug fixed

**How it showed.** It dropped the `restart` that ends a `kill`, or the `clock_jump` that sets the date.

**Cause.** Any fault could go if the signature stayed.

**Fix.** All faults are left out through `Variant::with_faults`, which keeps the date and whatever ends a fault that stays. Such faults are
not simplified either. Controls and the futures of `explain` go the same way. The `SIGCONT` after a `SIGSTOP`, and the
`drop_cache` after a failed sync, were missed at first.

**Test.** `the_restart_that_ends_a_kill_is_kept_and_so_is_the_date` in `tests/tests/shrink.rs`;
`a_fault_that_ends_another_goes_only_with_it` in the scenario's tests.

**Cost.** A result may keep a few more faults.

**Found by** the review that began this round of fixes.
