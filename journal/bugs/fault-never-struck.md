# A listed fault that never struck passed in silence

**How it showed.** `on_output` waited on one host for a line that another printed. Nothing was killed, and the run passed with no word of it.

**Cause.** Only a trigger that `faults_after` had made too late was reported.

**Fix.** Each entry of `faults` is a claim, like a `sometimes` assertion: `run` names one that didn't strike, and a sweep or a hunt fails if it struck in no seed. That covers calls, lines, and times after the run's end. A record of its own for a trigger would have been simpler, but written-out chaos must keep the digest of a run that has no list. So the judge matches strikes with entries, by effect and cue, and for a line by the line itself.

**Test.** `fair_faults::a_fault_that_never_strikes_is_named_by_a_run_and_fails_a_sweep_and_a_hunt`.

**Cost.** One more pass over the trace of a host that has a trigger. Sweeps with an idle fault now exit with 1.

**Found by** a trial of real set-ups before this fix was planned.
