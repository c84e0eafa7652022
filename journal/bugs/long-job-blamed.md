# A daemon's long job was taken for a wait, and blamed

**How it showed.** A daemon did a job of 200,000 parts, and polled between them without reading the clock. It [napped](daemon-job-slowed.md), in the control too, and failed a deadline that it met when it was counted.

**Cause.** The control left out the naps of only 32,768 rounds.

**Fix.** [The metered control](slowed-job-passes.md) is bounded by work, which is 120 million such rounds by default. This job now passes. A failure that the control lacks is undecided, and so is an abort beside a job, which may be a watchdog's.
If the control stops by name, the message gives that name, where it used to say "it doesn't happen otherwise".

**Test.** `a_daemons_job_is_in_time_whatever_it_then_does`, `nobody_is_blamed_for_what_naps_have_made_late` and `a_control_that_stops_by_name_says_so` in `polling.rs`.

**Cost.** That of the control. [What is left](job-outlasts-budget.md).

**Found by:** not recorded.
