# Chaos that was written out as faults could give another digest

**How it showed.** A daemon does a job of 2.5 s in a run of 3 s, and polls between its parts. For one chaotic seed in fourteen, the scenario of `trace scenario` had another digest, and `shrink` began from another run.

**Cause.** Chaos chooses anew in the [control](slowed-job-passes.md), which makes far more calls, and there it kept the job from ending. Written out, the control has only the strikes of the run. So the job ended, and the run began again with it.
Only [a branch](branch-changes-past.md) stated its jobs.

**Fix.** Every chaotic run with naps or jobs states them in `general.jobs`. An unknown host there is now reported at its line, and deleting the key makes no other test for `hunt --like`.

**Test.** `chaos_that_is_written_out_finds_no_other_jobs` in `polling.rs`. `mistakes_in_jobs` and `jobs_make_no_other_test` in the scenario's tests.

**Cost.** `shrink` seeks no new jobs for such a run. The two controls still differed, [until that was fixed too](written-chaos-other-control.md).

**Found by:** not recorded.
