# Do finished seeds grow in proportion to the machines?

[The question](thousand-workers.md) was for 100 and 1,000 machines, for a sweep and for a hunt, while a tenth of the workers, a shelf and the elected keeper die. The target is 90% of proportion for each living worker.

**Only 500 machines were to be had, as [before](real-machines.md).** So the answer is for 100 and 496 workers, and 1,000 have still run only as processes.

## Method

The build was the release of `9687e2f`. The machines were virtual, on AMD EPYC, with traffic through tunnels that use their cores. A worker had one core and 4 GiB, and every third was also a shelf.
Three keepers had four cores each, and the submitter eight. Each size ran once.

1. A sweep of three full Driftnets of 60 s for each worker. About 150 s in, the elected keeper, a tenth of the workers and one shelf were cut off and lost their power. The keeper came back after 65 s.
2. The dead were started again. A hunt, with chaos, of a full Driftnet of 20 s with its stall fixed, began at a lower priority during the sweep's last wave. The same faults struck it.
3. The living workers read every stored run back.

`bench/scale.py count` counted the runs of the workers that never died, each by the share of its time within a window that has the faults: 280 s of the sweep, and 180 s of the hunt.

## Figures

| | 100 workers | 496 workers | of proportion |
|---|---|---|---|
| living | 90 | 446 | |
| **sweep,** seeds an hour | 1,590 | 8,807 | **112%** |
| the share of their time that became results | 96.4% | 96.9% | 101% |
| a run's mean time | 194 s | 173 s | |
| from the end of the submitter's run until 95% had begun one | 8.3 s | 8.3 s | |
| **hunt,** runs an hour | 3,880 | 21,581 | **112%** |
| the share of their time that became results | 97.6% | 97.4% | 100% |
| a run's mean time | 80 s | 72 s | |
| elections | one for each death | the same | |
| runs read back | 300 and about 510, each also verified record by record | 1,488 and 2,525, by their hashes, in 99 s | |
| run twice within the store | 4 and 4 | 17 and 19 | |

**The target is met.** The 12% beyond proportion are the second cluster's quicker machines, whose median seed took 106 core-s against 121. The share of time is the figure that doesn't depend on that.
The hunt no longer trails the sweep, as it did among [550 processes on one machine](thousand-workers.md).

The two fleets ran the same seeds. **All 805 digests that the small one's workers had logged are the large one's.** Seed 31 stalled in both, and 596 and 933 in the large one.

**The goal is missed.** At 19.7 seeds an hour, 1,000 such workers would take 5.1 hours for 100,000 seeds, where the goal is 3. The fleet has 3% left to give, so the rest must come from the run itself.
The earlier test had 23.9 an hour. Its machines were others, and a run here took 166 s for 106 core-s, so we can't say that the build is slower.

## What went wrong

- **446 `results` at once hung.** Each machine began its share of the reading with `tidelock results`. After ten minutes two had an answer. Alone, one took 13 s, and 446 `fetch`es at once took about 6 s each.
  Our guess, from the code: after an election no copy is vouched for until the audit has read it again, so each client asks 165 shelves about some 1,500 copies, over connections of its own. These tunnels are slow to reach a new peer.
  We didn't take a profile. The script now gets the list from a file, and the bug is listed as `many-readers-jam-shelves`.
  The audit that stands by has since narrowed it. On three keepers with 1,500 blobs we killed the elected one, and had a new reader ask twice a second, once with each build.
  Before, 14 of 24 readers would have asked the shelves about every blob, the last after 7.5 s. Now the 5 of the first 2 s would, and the new keeper vouches for all blobs from its first answer.
  **The bug stayed open,** and [was mended later](bugs/many-readers-jam-shelves.md). A reader still asked about every blob if no keeper answered within 3 s, which an election or a crowd can cause. And a crowd that makes a shelf miss its probe voids what the audit has seen there, which sends it more readers.
- **The sweep's last seed came 123 s after all the others,** and 361 s after the last one was begun. That is 2.1 runs' time, where the target is 1.3. The hunt had every other worker by then.
- Before any worker had finished, `fleet status` took its rate from the submitter's run on eight cores, and said five times too much.
- The small fleet's list of results was lost with its submitter's files, so its digests are from the workers' logs.

It took 391 core-hours: 58 for the small fleet, and 86 for the reading that hung.
