# `--give-up` stopped the fleet

**How it showed.** The keeper that had `--without c` was restarted with `--give-up c`, as the manual says. All then waited for c.

**Cause.** A journal was given up only once its keeper voted, and only `--without` let it get that far.

**Fix.** A keeper doesn't wait for one that it gives up, until a keeper of that name has answered it (`fleet/src/keeper/mod.rs`). So the option never skips the replacement.

**Test.** `a_keeper_that_is_given_up_is_not_waited_for_until_it_has_been_replaced` in `tests/tests/keepers/skipping.rs`, and the fault `keeper_given_up` of the promise check.

**Cost.** None.

**Found by:** an independent test of the operator's tools.
