# A hunt on a fleet spent many times its core time

**How it showed.** After a cheap first run it ordered two rounds for all workers at that price, and waited for all of them.

**Cause.** The allowance never fell below the overrun, so results alone never ended a hunt. Nothing tied the runs under way to how much was known of their cost.

**Fix.** Results use up the allowance too. A fleet has at most four runs under way for each that has ended, or one for each minute of the core time if those are more.

**Test.** `a_cheap_first_run_floods_no_fleet_and_results_alone_use_up_the_budget` in `hunt/src/budget.rs`.

**Cost.** A hunt with a small budget takes a few rounds to fill a large fleet.

**Found by** an independent test of the fleet.
