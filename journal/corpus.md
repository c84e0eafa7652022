# A corpus of bugs, half of it held out

**The problem.** Chaos was tuned on bugs that we had planted, so its figures on them said little about anybody else's.
[bench/corpus](../bench/corpus/README.md) has the results. On bugs that random faults find too, chaos costs 0.48 times as much on the half for
tuning, and 1.05 times on the half held out. What carried over is reach: it found three held-out bugs that random faults never did.
After a [second round of tuning](chaos.md#a-second-round) the figures are 0.29 and 0.93.

**Choosing bugs.** A setting that is documented as unsafe, such as etcd's serializable reads, is easy to find and is no bug, so we left
those out. The exception is NATS's default for syncs, which has upstream reports. Where we could, the control is the release that has the fix.
We remembered wrongly which release of filelock removes its file: 3.0.4 doesn't, and 3.0.0 does.

**One recipe for the hand-written faults.** Whoever knows a bug writes faults that find it. So every `faults.yaml` has the same kinds, at
rates that follow from the run's length.

**A miss means nothing unless the bug can happen.** At first nothing found four of the held-out bugs, so we aimed at each with a preloaded
library that sleeps or fails in the right call. SQLite's then showed in 4 of 40 seeds and the torn append in 16, and neither in its control.
filelock's showed in none: two workers with 20 ms jobs hardly ever met. With three and 100 ms it showed in 17. LMDB's also needed a kill
placed by hand, and showed in 1 of 20. After the first run with chaos, no held-out bug was changed.

**A signature must be the bug's alone.** For libraft we began with any `SIGSEGV`, and two trials gave chaos a median of 1.6 core-seconds. Then the
control crashed too, in three other places. With a signature for the rollback alone, the median of ten is 27. SQLite's signature has the same flaw, which we
found only after measuring, and the README says how far it goes. Trying each find's seed on the control would catch this.

**The cost is the process's.** `cpu_s` in `stats.json` leaves out some 30 ms of a run, which is nearly half of the cheapest bugs' cost. We use `wait4`.
A sweep reuses its processes, so its seeds should cost less than these.

**Lost: nearly four core-hours.** The first full measurement printed only at its end, and ran into a time limit. Now `--log` keeps each trial
as it ends, and the trials go round the bugs in turn.

## Four dear bugs

**The problem.** Most held-out bugs cost chaos a few core-seconds, so they can't show whether a wider chaos finds deeper ones. We wanted four more
from public reports, each dearer than 50 core-seconds at `2d8b375`. This entry leaves out how they work, so that whoever changes chaos can read it.

**Models, not releases.** All four are C programs of ours, with the reported mistake and a switch that mends it. We tried no released program: at
a core-second or more for a seed, our budget of some 4,000 would have given hardly a find. They were written without reading chaos's code, manual or
planned design, though we knew in two sentences which kinds of seed were proposed. We chose one report each from four kinds of system.

**They were made dear on purpose.** The first versions were too cheap, or too rare to show at all. We changed each model or its workload until the
old chaos's cost was over 50, and then measured on seeds that no earlier version had run.

| bug | earlier versions: finds in core-s | last version | its first seeds |
|---|---|---|---|
| model-etcd | 8 in 64, then 3 in 217 | 3 in 450 | 2,000,001 |
| model-kafka | 10 in 8, 3 in 50, then 10 in 520 | 5 in 324 | 3,000,001 and 4,000,001 |
| model-redpanda | 0 in 50, 5 in 120, then 6 in 400 | 3 in 330 | 3,000,001 and 4,000,001 |
| model-rocksdb | 7 in 57, then 6 in 120 | 6 in 401 | 1,000,001 |

The cost is `wait4`'s for `tidelock run --workers 1`, as in `cargo xtask corpus`, with a load average near 290 on 32 cores. No run failed in another way, and
20 plain seeds of each passed. We didn't measure what the hand-written faults find.

**What the figures can't say.** With three to six finds, no cost is shown to be over 50 with 95% confidence. We also stopped changing a model when
its figure was high enough, which favours high figures, and a quieter machine will give lower ones. So measure the old chaos again, on new seeds and in turn with the
new one, and don't take these figures as the baseline.

## Bugs that we weren't looking for

While reproducing PySyncObj's known bugs in 0.3.11, we ran the same three members on 0.3.17, the latest release, with random partitions, pauses
and kills. In 9 of 300 seeds the replicas disagreed, and in 1 of 60 on a later build of Tidelock. A follower takes the leader's commit index from each
*unfinished* chunk of a snapshot, although its log hasn't been matched (`syncobj.py`, lines 1021 to 1033). So a deposed leader applies its own
uncommitted entries, and reports success for them.

It is not an artefact of the simulation. On loopback, with no Tidelock, we killed both followers, gave the leader a write, and stopped it while the others came
back, wrote 1.5 MB and compacted their logs. When it went on, it reported success, and no member had the write. With a `return` after an unfinished
chunk that no longer happened, and none of 300 seeds disagreed. We found no report of it upstream, and have not made one. The corpus has no scenario for it.
