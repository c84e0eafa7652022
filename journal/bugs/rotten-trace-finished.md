# A seed whose trace had rotted was called finished (K14)

**How it showed.** One bit of a trace flipped, with its size and time unchanged. `results`, `report` and a resumed sweep or hunt counted the seed, and
exited with 0, though it couldn't be fetched.

**Cause.** They took such a trace on trust, to save reading it.

**Fix.** They read every byte. `results` names the damage, and a sweep or a hunt records it and makes the run again. `results --quick` does as before.

**Test.** `no_command_takes_a_rotten_trace_for_finished_unless_it_is_told_not_to_look` in `tests/tests/stores.rs`.

**Cost.** These commands now take as long as it takes to read the traces, which for a large store may be hours. A new sweep costs nothing more.

**Undone** when keepers and shelves replaced the earlier store (`7674c286`, `cc2fbc7e`): listings read no trace again, and that test went. It was fixed again as [rot-counts-as-finished](rot-counts-as-finished.md).

**Found by** the review that began this round of fixes (K14), among the problems that were already recorded.
