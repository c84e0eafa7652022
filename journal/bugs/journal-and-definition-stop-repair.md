# A damaged journal and a damaged definition stopped each other's repair

**How it showed.** With both damaged, `sweep SCENARIO --verify` failed each time and advised itself, and no intact run could be fetched.

**Cause.** The journal's repair read the definition. Only joining the sweep restored that, and needed a whole journal.

**Fix.** One function finds a store's sweep for both, and restores the definition if the scenario has its hash.

**Test.** `a_journal_and_a_definition_that_are_damaged_together_are_both_repaired` in `tests/tests/damage.rs`.

**Cost.** None.

**Found by:** an independent test of the stores' repair.
