# A restore dropped a confirmed `--keep`

**Found by** an independent test of the fleet.

**How it showed.** One command shortened the retention and added a pattern, and the keepers went back to before it. The owner set the age again, and the store that the pattern protected was deleted.

**Cause.** A receipt's setting was thrown away whole if it deleted any store that the present one kept.

**Fix.** It comes back as a head beside the present ones, so the longest age and all patterns hold. That head is the same fact at each offer, so `--unkeep` lasts.

**Test.** `a_receipt_restores_the_patterns_of_a_shorter_retention` in `deletion/retention.rs`, and the model.

**Cost.** A receipt from long ago may bring back a pattern once, and the retention is then suspended anyway.
