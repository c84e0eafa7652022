# Idle threads on one spinlock retried each other for ever

**How it showed.** Three threads looked for a job under a spinlock, and the run needed many real seconds for each simulated one.

**Cause.** Each pushed the others out of their cycles, by taking or dropping the lock, so each retry was a reason for another.

**Fix.** When [the whole host is again as it once was](../churn.md), all retries rest for an eighth of the time since. Half an hour of those threads now takes 10 s on a crowded machine.

**Test.** `idle_threads_on_one_spinlock_come_to_rest_and_see_their_job_in_time` in `past_work.rs`.

**Cost.** None known. Threads on a ticket lock, in several processes, or beside one that often makes calls get no such proof, and are as slow as before.

**Found by:** a reading of the fixes to counting and parking.
