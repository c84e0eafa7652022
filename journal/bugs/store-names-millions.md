# A store that named ten million seeds took 2 GB (K21)

**How it showed.** One empty file in `ranges/` made `hunt` and `sweep` take 2 GB.

**Cause.** They made a history for each seed that had ever been requested.

**Fix.** `hunt` and repairs read only the runs that have records. `sweep` runs more than a million seeds only if `--seeds` names them.

**Test.** `confinement.rs`: `only_the_user_can_ask_for_millions_of_seeds`.

**Cost.** To resume a sweep of more than a million seeds takes `--seeds`. The error says which.

**Found by** the review that began this round of fixes (K21), among the problems that were already recorded.
