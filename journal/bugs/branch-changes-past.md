# A branch could differ from its seed's run before its own time

**How it showed.** A daemon does a job of 2.5 s, and polls between its parts. The run has 40,872 records in its first second. A branch at 1 s whose chaos keeps the job from ending had 1,471.
`explain` and `hunt --branches` take the two for the same run until 1 s. So for a failure that was certain, `explain` gave odds of 0 in 12: its short futures ended before the job did.

**Cause.** A host is [metered from the start](daemon-job-slowed.md) if a job of its ends at any time in the control. So what comes later decided how the run begins.
[Launchers](one-daemon-stays-down.md) had the same flaw. A daemon that was lost at 6 s put a number into the plan, which made a restart of a job's proper end at 2.5 s.
The other controls, such as those of old ready lines, only judge a run.

**Fix.** A branch first simulates the run that has no branch after time 0, takes its jobs, and seeks no others (`runner/src/settle.rs`). So it still follows from its scenario and seed alone. The futures of `explain` state the jobs of the stored run in `general.jobs`,
and so does a branch whose chaos is written out, which would otherwise seek its own and get another digest.
A launcher's number counts only from the time of the doubt. Launchers are sought anew once jobs are found, as they are in a run that is given those.

**Test.** `what_a_branch_does_to_a_job_leaves_its_past_alone` and `the_futures_of_an_explanation_have_the_jobs_of_its_run` in `polling.rs`. `endings::a_daemon_that_is_lost_later_changes_nothing_before`.

**Cost.** Every branch costs its seed's run too, since nothing but that run says whether it has jobs, and has no result if that run has none.
In CPU time that is 1.9 times as much with no poller (0.95 s to 1.84 s), 1.8 times with a daemon that waits (0.79 s to 1.44 s), and 1.5 times with one that has a job (0.34 s to 0.53 s).
A job that only a branch has stays slow, which leaves its verdict undecided if that matters. `launchers` in a manifest has the times, and a run may begin again more often for them.

**Found by:** not recorded.
