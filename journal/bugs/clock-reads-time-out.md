# A Redis script timed out because it read the clock

**How it showed.** A script of 200,000 commands takes 0.1 s on Linux. It took over 5 s, and another client got `BUSY`.

**Cause.** Redis reads the clock around each command, so it was taken for a spinner, and each read came to cost 25 µs.

**Fix.** [A poll has one fixed price](../fixed-prices.md). `execution: native` still slows it.

**Test.** `a_counted_job_is_not_slowed_either` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent test of execution.
