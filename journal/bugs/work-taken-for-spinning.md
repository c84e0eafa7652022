# Loops that moved data by AIO or message queues were slowed

**How it showed.** Writing 200,000 records with `io_submit` took 10 s, against 0.2 s with `pwrite`.

**Cause.** The list of calls that are work lacked those, and all other repeated calls were slowed.

**Fix.** [A poll has one fixed price](../fixed-prices.md). So a gap in that list no longer makes anything late by default. The list also has AIO, message queues, `tee` and `vmsplice`.

**Test.** `a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent test of execution.
