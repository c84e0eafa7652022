# A poller that logs now and then froze its run, and any poller hid plain verdicts

**How it showed.** A Python relay polls, works for under a millisecond, and prints a line every 3,000 rounds. Five simulated minutes had taken 19 s, and now were unfinished after 80 s.
And while any such daemon polled, an unrelated `exit 1` on another host "could not be decided".

**Cause.** The first fix of [daemon-job-slowed](daemon-job-slowed.md) let a thread that had left its loop by itself make twice as many rounds before it napped. Each stretch between two lines is such a loop, so the relay never
napped again. The trial's naps of 1 ms also bought too little time for rounds of over 20 ms to stay within `cpu_budget`. And every failure during or after naps was in doubt, with no evidence.

**Fix.** No thread gets that allowance, and the trial's naps are 10 ms. Only a failure that a control with fewer naps lacks is undecided.

**Tried.** A control that leaves out the naps of every loop. The same relay then needed over 80 s for a failing run of 5 s, and more with each further loop.

**Test.** `a_poller_that_logs_now_and_then_needs_few_rounds_too` and `a_failure_that_naps_have_not_caused_keeps_its_signature` in `polling.rs`.

**Cost.** Until [a metered control](slowed-job-passes.md) replaced the trial: a daemon's second job was as slow as its first, and a failing run of that relay made 65,536 more rounds in its control, which is ten times its own.

**Found by:** not recorded.
