# A written scenario could give no result once its program had changed

**How it shows.** A scenario from `trace scenario` is run with a changed program, as to check a fix. It exits with 4, and passes once its `written_from` is deleted.

**Cause.** Every run [tries whether the chaos gives the same digest](written-chaos-other-control.md). Chaos strikes a changed program in other places than were written out, and there it can drive it past its `cpu_budget`.

**Built and undone.** The chaos was tried only for a run with the original digest. But a scenario that is written beside the old one has another digest if a guest lists that folder, as Python does.
A run that had failed then **passed**, which is worse than no result.

**Not chosen.** Ignoring a trial that runs out of its budget would let the verdict depend on the machine's speed. A checksum of the programs misses a changed script.

**Fix.** [The contract](../contract.md). The one control that is left starts from the written-out strikes in the chaotic run too, so a written scenario needs no chaos, and `written_from` is gone.

**Test.** `chaos::another_seed_of_a_written_scenario_meets_none_of_its_chaos`.

**Found by** a review of [the fix for other seeds](written-chaos-other-seed.md), and the fault of the fix by an independent tester.
