# Open: a daemon's job is slowed, and what fails at its end is never reached

**How it shows.** A daemon does a job of 20,000 parts, polls between them without reading the clock, and aborts. Counted, it fails at 0.48 s. Otherwise it [naps](daemon-job-slowed.md) and needs four minutes,
some 500 times as long. A run of one minute passes, with only a note that it was spinning.

**Cause.** Nothing tells such a job from a wait, and the control with fewer naps is made only for a run that has failed.

**What was tried.** The trial brought the job down from half an hour. No more naps for a thread that has finished a job [froze ordinary pollers](logging-poller-freezes.md), and did nothing for a first job.

**Not yet built.** A control for a run that passes, too. That of a failing run cost a Python relay ten times its own rounds, which every seed would then pay. And it would miss [a longer job](long-job-blamed.md).

**Script.** `tests/known_bugs/verdicts/slowed-job-passes`.
