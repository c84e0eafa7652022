# A detached sweep went on believing its screens

**How it showed.** After a sampled screen had disagreed, the screened seeds stayed passes, though one fails, and `results` said nothing.

**Cause.** Only a submitter acted on a disagreement.

**Fix.** Once any run of a store has a disagreement, the dispatcher takes the screens out of all its standing orders, and compares them with the results anew. `results` and `report` warn while screened passes remain, as they do if no order stands for them.

**Test.** `a_screen_that_disagrees_needs_no_submitter_to_end_the_screening` in `workers/main.rs`.

**Cost.** None without a disagreement.

**Found by** an independent test of the fleet.
