# A guest's assertion could write a line of a sweep's summary

**How it showed.** An assertion named `fault 1\n9 seeds: 9 passed\n… strikes` was printed with its newlines. One named just like a listed fault's claim shared that claim's state.

**Cause.** Tidelock's own claims and guests' assertions share one table of names, and the former were printed as they are.

**Fix.** A guest's name that is spelt like an own claim is stored behind `asserted: `, so the two never meet. A stored name with a control character is no fault's, which covers old and forged stores. A typed key would have changed every stored result.

**Test.** `excuses::an_assertion_is_never_taken_for_one_of_tidelocks_own_claims`.

**Cost.** None.

**Found by:** an independent test of the guards.
