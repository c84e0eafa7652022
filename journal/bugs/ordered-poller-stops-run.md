# An ordered command's polls stopped a correct run

**How it showed.** A tool that `order run` had started polled 20,000 times and exited. The run stopped with `UnfinishedComputation`.

**Cause.** Its slowed calls were booked as a debt of the host's server.

**Fix.** [A poll has one fixed price](../fixed-prices.md). There are no debts.

**Test.** `polls_that_are_over_stop_no_run` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent search for the siblings of earlier bugs.
