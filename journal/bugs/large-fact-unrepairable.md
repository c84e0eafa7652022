# A long list of files could not be repaired

**How it showed.** The list of 1,200 files is a fact in `inputs/`. After one byte of it rotted, every command advised `sweep --verify`, which stopped with the same advice.

**Cause.** As in [large-result-stops-store](large-result-stops-store.md).

**Fix.** The repair reads the layers around the damage, and restores them from the traces. It treats the results that no trace vouches for as after damage to a journal, and only then gives the fact up.

**Test.** `a_large_layer_that_was_given_up_is_missed_when_it_is_lost_again`, and `after_any_harm_and_a_second_each_seed_has_its_old_digest` in `tests/tests/damage.rs`.

**Cost.** Screened seeds whose files no stored run has seen are run again.

**Found by:** an independent test of the operator's tools.
