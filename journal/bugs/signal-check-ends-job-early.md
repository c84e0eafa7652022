# A job that polled between its parts was taken for an event loop

**How it showed.** A server worked for 0.8 s, looked for a signal or for input after each part, and then aborted. With `stop_after`, or with too early a stop time, the run passed.

**Cause.** [An earlier fix](working-relay-has-no-result.md) took any empty poll for the sign of a loop that is never done.

**Fix.** Only a proof lets a run end in a computation: all the thread's registers and memory are as they were at an earlier poll, and all its calls since were in vain.
For a while, a poll of descriptors for input was enough at the stop time, so that a relay could pass. That passed the job above at 150 ms, and was taken back: until its last part the job does all that a relay does, so no rule about the past can pass one and not the other.

**Test.** `a_job_that_polls_between_its_parts_is_waited_for` in `past_work.rs`.

**Cost.** A long computation that polls hashes a byte for each nanosecond of its work. Not measured. A relay that changes its memory in each round stops by name, and needs `execution: counted`.

**Found by:** an independent test of the fixes to counting and parking.
