# A relay that worked between its polls could never pass

**How it showed.** A Python relay polled a socket and swept a table in each round. Every run of it stopped with `UnfinishedComputation`, whose advice is to make the run longer.

**Cause.** Its rounds add up to one endless computation, and no run passed in the middle of one.

**Fix.** Neither the end nor an early end waits for a thread that has polled its descriptors in vain within its last 250 ms of work. It is counted, so a job with such polls is about as far as on Linux, as one with shorter rounds already was. Yields and searches for files are no such polls.
`EndlessComputation` still stops the relay after `cpu_budget` of simulated time, since following it takes about as much real time. Raising that now helps.

**Test.** `a_relay_that_works_between_its_polls_has_a_result` in `past_work.rs`.

**Cost.** `stop_after` no longer waits for a job that serves its sockets between its parts.

**Found by:** the script of [an earlier bug](busy-poller-freezes.md).
