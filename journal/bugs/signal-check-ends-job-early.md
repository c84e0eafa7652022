# A job that polled between its parts was taken for an event loop

**How it showed.** A server worked for 0.8 s, looked for a signal or for input after each part, and then aborted. With `stop_after`, or with too early a stop time, the run passed.

**Cause.** [An earlier fix](working-relay-has-no-result.md) took any empty poll for the sign of a loop that is never done.

**Fix.** Only a proof ends the wait of `stop_after`: all the thread's registers and memory are as they were at an earlier poll, and all its calls since were in vain.
At the stop time, a poll of descriptors for input is still enough, and a look for a signal is not. The thread is counted, so it is no further behind than on Linux, and no relay could pass otherwise.

**Test.** `a_job_that_polls_between_its_parts_is_waited_for` in `past_work.rs`.

**Cost.** A long computation that polls hashes a byte for each nanosecond of its work. Not measured. `stop_after` waits again for a relay that changes its memory in each round.

**Found by:** an independent test of the fixes to counting and parking.
