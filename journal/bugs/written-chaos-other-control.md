# Chaos that was written out could have the same digest and another verdict

**How it showed.** A polling daemon's job stays slow in the run, so only [the control](slowed-job-passes.md) sees what follows it. The chaotic seed failed as undecided, and the scenario of `trace scenario` passed with the same digest.
`shrink` then said that the run no longer fails. The reverse happened too.

**Cause.** Chaos chooses anew in a control, which makes other calls. The written form had only the strikes of the run.

**Fix.** If a chaotic run had any control, `trace scenario` adds `written_from`: the chaos, the faults that were listed beside it, and a checksum of the rest of the scenario. A run of that scenario also runs the chaotic one.
If the digests agree, all its controls are the chaotic one's. After an edit, or with programs that give another digest, the section has no effect, so a control never ignores a fault that somebody has added.

`shrink` first tries the strikes alone. If they don't give the failure, the chaos stays chaos, and only hosts and time are left out.

**Not chosen.** Giving chaos's control only the strikes of the run. Those are cued by the counts of calls of a daemon that naps, so they are spent early in the control, and a seed would pass though chaos does end its daemon.
Writing out the control's strikes: a run can have many controls, and they would go stale with a fix to the program that leaves the digest as it is.

**Test.** `chaos_that_is_written_out_has_the_same_control` in `polling.rs`.

**Cost.** A new section in scenarios, which older builds refuse, and `has_controls` in the settings of such a run's manifest. One more simulation in a run with that section, and one more trial in `shrink`.

**Found by:** not recorded.
