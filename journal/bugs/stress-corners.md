# Three answers that `stress-ng --verify` took for failures

**How it showed.** `read` of a message queue gave `EINVAL`. An ordinary user could make a timer on an alarm clock, and pass
`MPOL_MF_MOVE_ALL`.

**Cause.** The queue had no `read`, and two capabilities weren't asked for.

**Fix.** A queue reads as its status. Alarm clocks take `CAP_WAKE_ALARM`, and moving all pages takes `CAP_SYS_NICE`.

**Test.** `queues` and `refusals` in `tests/guests/task_corners.c`, and `only_a_privileged_user_may_move_all_pages`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
