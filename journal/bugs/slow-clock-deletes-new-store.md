# The retention deleted a new store whose submitter's date was behind

**Found by** an independent test of the fleet.

**How it showed.** With a retention of 7 days, a store from a machine that was 8 days behind went within seconds.

**Cause.** A store's age was the keepers' time less a client's.

**Fix.** The elected keeper notes when a store has fallen idle, at a time that most keepers' clocks have not passed. A jump of their date suspends the retention, also one while they were down, since the ledger gets the date after each tenth of the retention's age. See [the design](../in-doubt-keep-the-store.md).

**Test.** `a_submitters_date_does_not_make_a_store_idle` and `a_jump_of_the_only_keepers_date_suspends_it` in `deletion/retention.rs`, and the model.

**Cost.** One small fact each time that a store falls idle.

**What is left.** A store that has not been used since 0.11.0 held it still goes by its recorded dates.
