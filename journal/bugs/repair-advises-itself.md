# A repair advised itself for ever

**How it showed.** With the journal lost and the only blob rotten, `sweep SCENARIO --verify` exited with 4, and advised that very command.

**Cause.** Only a fact or a whole blob could name the sweep.

**Fix.** So can the scenario, if the store has its definition. Otherwise the command says to use another store (`store/src/adopt.rs`).

**Test.** `a_store_with_no_journal_and_no_whole_trace_is_repaired_by_its_own_scenario` in `tests/tests/damage.rs`.

**Cost.** None.

**Found by:** an independent test of the stores.
