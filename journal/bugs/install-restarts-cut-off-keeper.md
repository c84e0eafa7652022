# `fleet install` restarted a keeper whose vote was needed

**Found by** an independent test of the fleet.

**How it showed.** With one keeper dead and one paused, it restarted the third, which then waited for the dead one.

**Cause.** A keeper without a majority was taken for one that doesn't run.

**Fix.** The guard holds for any keeper that may vote: one that says so, or that listens and doesn't answer.

**Test.** `a_keeper_is_not_restarted_beside_a_stranger_or_while_its_vote_is_needed` in `fleet/installing.rs`.
