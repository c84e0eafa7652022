# Of three keepers, one that restarts waits for a dead one

**How it shows.** C is dead, and B restarts. The fleet stops until C returns, or somebody gives `--without c`. `tests/known_bugs/operator/keeper-waits-for-dead` shows it.

**Why it stays open.** Three things can't all hold: any disk may come back from a snapshot; any two keepers that have kept running serve; and B's restart needs no C. In one history A is cut off, and B and C confirm a fact, as they must. Then C dies, B restarts from a snapshot of the moment of the cut, and A is connected again. In another, B and C both lost power at that moment, and B restarts as late. A and B hold and hear the same in both. If they serve in the second, they deny a confirmed fact in the first. Full keepers that have kept running [are read](dead-keeper-stops-full-reads.md). A wait costs only time, so the third is what gives way. Five keepers don't have it.

**Weighed.** On paper:

| option | why not |
|---|---|
| Believe B's stamp | A snapshot of the whole disk [keeps it](snapshot-of-skipped-journal.md) |
| A and B expel a silent C | A paused C could then no longer make a majority with B when A dies |
| Skip C after a while, with the warning | It answers from journals that may lack confirmed facts, and nobody has chosen that |
| B hands its last position to A on SIGTERM, or promises A for some seconds to confirm nothing without it | Safe, but only for a planned or a quick restart. It needs a second way to found a cluster, which the model would have to cover first |

**Found by:** the author of the keepers.
