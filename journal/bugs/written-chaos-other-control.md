# Open: chaos that is written out can have the same digest and another verdict

**How it shows.** A polling daemon's job stays slow in the run, so only [the control](slowed-job-passes.md) sees what follows it. The chaotic seed fails as undecided, and the scenario of `trace scenario` passes with the same digest.
`shrink` then says that the run no longer fails. The reverse happens too: in the seed of [an earlier bug](written-chaos-other-jobs.md), with a job that ends in an abort, the seed passes and its written form is undecided.
Each verdict replays, and is right for its own scenario. `execution: counted` settles it, as the failure says.

**Cause.** Chaos chooses anew in the control, which makes other calls. The written form has only the strikes of the run.

**Not chosen.** Giving chaos's control only the strikes of the run. Those are cued by the counts of calls of a daemon that naps, so they are spent early in the control. What follows the job would be spared nearly all chaos,
and the script's seed would pass though chaos does end its daemon.

**Not yet tried.** Writing out the control's strikes beside the run's. That needs a new key in scenarios, and `shrink` would have two lists to shrink.

**Script.** `tests/known_bugs/tools/written-chaos-other-control`.
