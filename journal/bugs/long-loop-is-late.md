# A loop of many calls saw its flag late

**How it showed.** A thread that yielded 2,000 times between looks at a flag saw it 29 ms late, against 0.5 ms on Linux.

**Cause.** Each call cost 25 µs, and a look at memory ends no round that we can see.

**Fix.** [A poll has one fixed price](../fixed-prices.md). Such a round takes 0.2 ms.

**Test.** `a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent review of the stated limits.
