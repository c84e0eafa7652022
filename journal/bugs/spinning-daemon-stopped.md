# A daemon that had polled and then slept stopped the run

**How it showed.** A daemon polled until a file appeared, and then slept in a loop. The run stopped with `UnfinishedComputation`.

**Cause.** It was still owed the time of its slowed polls, though Linux would have left that loop at the same moment.

**Fix.** [A poll has one fixed price](../fixed-prices.md). A loop that computes for ever still stops the run by name, since nothing tells it from a longer job.

**Test.** `polls_that_are_over_stop_no_run` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent review of the stated limits.
