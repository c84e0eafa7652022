# A daemon's job was taken for a wait

**How it showed.** A daemon did a job of 20,000 parts, and polled between them without reading the clock. It [napped](busy-poller-freezes.md), needed half an hour of simulated time in place of half a second,
and was blamed for the deadlines that it missed.

**Cause.** Its rounds are those of an interpreted relay that waits: the same calls, registers and frames, and memory that changes. Telling them apart is asking whether the loop will end,
so no rule that only watches can do it.

**Fix.** [A metered control](slowed-job-passes.md) runs the loop with no nap longer than its round. If loops end by themselves there, within a million rounds, the run begins again with their host metered until the last has ended.
The job takes 0.48 s, and a wait that follows it naps as before. That choice never looks at a verdict, so it discards no failure for being one. Naps count towards the control by their sum on a host, so a job of many short loops gets it too.

**Tried.** A trial of 32,768 rounds, 10 ms apart, after 64 s: the job still took four minutes. No more naps for a thread that has finished a job: [that froze runs](logging-poller-freezes.md).
A record at the moment when a job ends: a read of the clock can end one on the fast path, so its place depended on the horizon. It is made at the end of the run.

**Test.** `a_daemons_jobs_are_not_slowed`, `a_daemons_job_is_in_time_whatever_it_then_does` and `a_job_of_many_short_loops_is_in_time_too` in `polling.rs`.

**Cost.** A seed with such a job is simulated three times. Its digest changes, and can depend on `cpu_budget`. A failure that needs a rare timing may be in only one of the run and the control, and is then undecided.
Jobs of over a million rounds are still slow in the trace, and what depends on that is undecided.

**Found by:** not recorded.
