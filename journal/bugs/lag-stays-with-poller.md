# A poller's lag hid another host's failure

**How it showed.** A step's 300,000 polls took 7.5 s. The server that started after it failed only past the end, and the run passed.

**Cause.** A debt belonged to one service, but its lateness travels with every notice and packet.

**Fix.** [A poll has one fixed price](../fixed-prices.md).

**Test.** `a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning` in `poll_prices.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent search for the siblings of earlier bugs.
