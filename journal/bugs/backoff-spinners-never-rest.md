# Idle threads with delay loops retried each other for ever

**How it showed.** Two threads that waited with a `volatile` counter took some 20 real seconds for each simulated one.

**Cause.** Any store that changed memory made a retry a reason to retry the others, even if the cycle undid it.

**Fix.** Such a retry is followed for one period of its cycle. If registers and memory are then back, it is no activity, and the thread is parked at another point. The others are retried every 100 µs for 10 ms, then after an eighth of the time since the last activity, and at once after any other step.
A thread that has just entered a cycle is retried once too, since it may have been parked with a lock.
Resting for good could leave a lock held for ever, and so could overlooking stores to the thread's own frame. Idle threads that contend for one spinlock push each other out of their cycles, so they need [another proof](idle-spinlock-never-rests.md).

**Test.** `threads_that_wait_with_delay_loops_come_to_rest_and_see_their_flag_in_time` and `a_parked_thread_gets_to_see_a_lock_that_a_cycle_drops` in `past_work.rs`.

**Cost.** A retry that gets on is stepped for up to one period. Not measured.

**Found by:** an independent test of the fixes to counting and parking.
