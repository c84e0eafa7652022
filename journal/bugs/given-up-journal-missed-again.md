# A journal that was given up was missed again

**How it showed.** After `--give-up c`, the other keeper restarted before c was replaced. The warning came back, and the fleet was never whole until a second `--give-up`.

**Cause.** Each founding without c notes a new skip, and the option was carried out only once.

**Fix.** It is carried out after each founding, until a keeper of that name has answered (`fleet/src/keeper/membership.rs`).

**Test.** `a_journal_stays_given_up_when_another_keeper_restarts` in `tests/tests/keepers/skipping.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
