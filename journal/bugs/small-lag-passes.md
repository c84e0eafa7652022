# Small lags added up, and hid a failure

**How it showed.** A daemon polled 9,000 times before each of 40 sleeps, and aborted after 10.2 s on Linux. A run of 17 s passed.

**Cause.** A debt of under 250 ms was ignored, and every sleep was taken to make up for one.

**Fix.** [A poll has one fixed price](../fixed-prices.md).

**Test.** `a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent review of the stated limits.
