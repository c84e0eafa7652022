# A metered loop that moved new data was never charged

**How it showed.** A wild pointer made a metered neighbour in a pack compute for ever, and save each result. The run was stopped after 237 s of processor time, with no warning and no end in sight. With no meter, the pack was given up after some 70 s.

**Cause.** The watchdog gives up on a host that moves new data if it is over 200 times slower than real time for five budgets. A metered host has no watchdog, and its meter had no such rule: new data renewed its free work without end.
So [the pack was not given up](metered-pack-loops.md) either.

**Fix.** The meter has that rule too, in units of work.

**Test.** `packing::nor_does_one_whose_loop_moves_new_data`.

**Cost.** Such a loop now takes virtual time after five budgets, which changes that run's digest.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
