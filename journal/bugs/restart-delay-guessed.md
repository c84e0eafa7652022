# Whether `restart_delay` applied was guessed

**How it showed.** A `repair` could get the delay, and a plain `kill` during a disk fault lose it.

**Cause.** The supervisor compared the time with that of the last disk error.

**Fix.** Each strike says whether it ends the outage by itself.

**Test.** `services::the_restart_delay_goes_by_the_fault_that_ended_the_service`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
