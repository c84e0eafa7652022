# `stop_after` passed in the middle of a computation

**How it showed.** A client's hang-up sent its server into a long loop and an abort, and the run passed.

**Cause.** The server's hold reached the collector after the barrier had opened, and every early end was taken to have waited.

**Fix.** No end excuses a long computation. If its hold came too late, the run stops with `UnfinishedComputation`.

**Test.** `an_early_end_does_not_pass_in_a_computation_that_the_last_message_began` in `past_work.rs`.

**Cost.** A correct server that begins such work at its client's last act stops the run too, unless the client lingers.

**Found by:** an independent test of the fixes to counting and parking.
