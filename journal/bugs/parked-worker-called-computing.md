# A parked worker was said to be computing

**How it showed.** A worker did a task of 0.3 s and then spun for nine seconds. The run stopped with `UnfinishedComputation`.

**Cause.** What a thread had computed was cleared when it was retried, and nobody retried this one.

**Fix.** It is cleared when the thread is parked, or begins a nap.

**Test.** `a_thread_that_is_parked_after_a_long_task_is_not_computing` in `past_work.rs`.

**Cost.** None.

**Found by:** an independent test of the fixes to counting and parking.
