# Open: a branch can differ from its seed's run before its own time

**How it shows.** A daemon does a job of 2.5 s, and polls between its parts. The run has 40,872 records in its first second. A branch at 1 s whose chaos keeps the job from ending has 1,471.
Each has one digest, and is checked against its own control. But `explain` and `hunt --branches` take the two for the same run until 1 s.

**Cause.** A host is [metered from the start](daemon-job-slowed.md) if a job of its ends at any time in the control. So what comes later decides how the run begins. A host that is counted is not affected.

**Not yet tried.** Giving a branch the jobs of the run without branches, and no others. Every branch would first have to simulate that run, since nothing else says whether it has jobs,
and a job that only the branch has would stay slow, which leaves its verdict undecided if that matters.

**Script.** `tests/known_bugs/tools/branch-changes-past`.
