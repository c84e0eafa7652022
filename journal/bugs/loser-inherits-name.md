# The loser of a race inherited a deleted store's name

**Found by** an independent test of the fleet.

**How it showed.** After the retention had deleted the winner, an empty store had the name for good.

**Cause.** The retention didn't see losers, and a store with no order had no age.

**Fix.** Losers are deleted with their winner, and keepers date every store, ordered or not.

**Test.** `a_sweep_that_has_lost_the_race_for_a_name_goes_with_the_winner` in `deletion/retention.rs`.
