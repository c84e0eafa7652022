# A control ended while a partition still held

**How it showed.** A correct server that needs its peer "was never ready again", though the same run passed when it lasted longer.

**Cause.** The control's length came from the faults that the run had seen, and those in the control earned no patience.

**Fix.** The time is worked out again from the control, which is made again for longer if that has put it off, up to four times.

**Test.** `open_recoveries::a_server_may_wait_out_a_partition_that_outlasts_the_first_control`.

**Cost.** A hang under faults that go on costs up to four controls.

**Found by** an independent test of the fixes to verdicts.
