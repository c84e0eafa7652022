# A job of over 20 million polls was taken for a wait

**How it showed.** A daemon looked for a file between 30 million parts, and then aborted. A run of 20 s passed.

**Cause.** Slowed polls were paid back only up to 20 million, and a service that still polled after that was excused.

**Fix.** [A poll has one fixed price](../fixed-prices.md).

**Test.** `a_job_of_thirty_million_polls_is_no_wait` in `polling.rs`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** the author of catching up, who listed it as a limit.
