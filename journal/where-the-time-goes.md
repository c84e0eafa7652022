# Where the time goes

**The main job** is a sweep of the full Driftnet through a fleet, with every trace stored, and the replay of a failing seed. Here it has 64 seeds of 60 s, on **one machine, the largest size that we had**:
an otherwise idle virtual AMD EPYC with 32 processors, 128 GiB and 32,768 process ids, which also holds the keepers and shelves. [Hundreds of machines](real-machines.md) were measured earlier.

```
ulimit -n $(ulimit -Hn)
bench/where_time_goes.py $PWD/target/release/tidelock examples/driftnet/full.yaml 64 32    # or 2 workers, of 16 jobs each
```

**No run came within twice the limit.** The best took 4.7 times as long, and with default options 5.3.

## The limit

| | counted as | s |
|---|---|---|
| processors | A steady second [takes 1.08 core-s](../docs/performance.md), and a model of the best schedule leaves 0.52 of that when all processors are busy ([0.37 core-s](performance.md) on an idle machine). Starting takes 5.5, and could at best be halved. So a seed needs 36.5 core-s, and 64 share 32 processors | **73** |
| disk | Four `dd`s with `fsync` wrote 0.76 GB/s together. What must be stored is taken to be the 9.9 GB that were sent | 13 |

The two overlap, so the limit is 73 s, or 3,160 seeds an hour. It is generous: it leaves out the reruns, and that these processors are [hyperthreads](scheduling.md). With no gain in a single run, perfect coordination would take 141 s.

## The table

Each column is one run of a release, and the shim's profile was stale in `13c67750`. Before `00c68f90`, 32 workers [failed](bugs/workers-share-no-ids.md) six times of six, and with `--pack` five of six: the first column is the sixth.

The other two runs were **stopped by our time limit**, one in the sweep and one just after it. So they have no replay and no totals of the script's. Their figures are from the workers' logs, with about 2 s of the fleet's start, and from `/proc/stat` every 15 s.

| | `a8b059c5`, 32 workers, `--pack` | `13c67750`, 32 workers | `13c67750`, 2 workers of 16 jobs |
|---|---|---|---|
| the sweep, s | 340 | **over 480,** with 56 of 64 seeds done | **389** |
| times the limit | 4.7 | over 6.6 | 5.3 |
| seeds an hour | 677 | 420 until then | 592 |
| core-s a seed | 98.5 | about 210 until then (a) | about 147 (a) |
| workers with a result | 9 | 29 | 2 |
| a worker began a job, s: 50% / 90% / all | 13.9 / 14.0 / 14.0 (b) | 14 / 15 / 15 | not kept |
| stored its first | 221 / 291 / 294 (b) | 255 / 448 / not reached | 59 and 119 |
| stored its last | 294 / 309 / 310 (b) | not reached | 350 and 389 |
| seeds stored, s: 50% / 90% / all | | 404 / not reached | 247 / 349 / 389 |
| a seed's simulating, s: median / slowest 1% | 76 / 171 | 175 / 431 | 67 / 165 |
| its fetching and storing | 2.1 / 7.3 | 17 / 25 | 5 / 8 |
| jobs handed out | 462, and 20 reruns | 70 in all | 78 in all |
| processors up to the 90%: computing | 59.9%, of which Linux 18.3 | 79% until then (c) | 84% (c) |
| sending | 0.7% | within computing | within computing |
| waiting for the disk | 3.8% | 6% | 3% |
| idle | 35.5% | 15% | 13% |
| GB sent, and written | 9.9, 46.9 | not kept | not kept |
| the failing seed | 31: fetched in 1.2 s, replayed in 9.5 s and 155 core-s | its rerun was under way | 31, and its rerun agreed |

(a) The whole virtual machine's CPU, as its host measured it. (b) Of the nine. (c) With stolen time, which was about 3% and 0.3%.

## Why the last were last

**With 32 workers, nearly every seed cost two runs, and the workers moved in step.** No seed was set aside, so `00c68f90` holds at this size. The first wave went as follows.

| s | processors | process ids | what that fits |
|---|---|---|---|
| 0 to 14 | 44% busy | 2,000 | no worker has a job while the submitter makes the first seed |
| to 45 | 99% busy | 4,000 | 32 packed runs |
| to 90 | 18 to 70% waiting for the disk | 4,000, then 28,000 | all write the packets that their [confirmation](packing.md) needs |
| to 225 | 92 to 100% busy | 27,000 | the confirmations, unpacked |
| to 255 | 46 to 79% busy | 5,000, then 13,000 | all store at once |

The last column is read from the counters, and not from a profile. The second wave took 175 s, where the first took 240.

Three runs of the first wave were given back for want of process ids, and the dispatcher then gave the machine fewer jobs. Two of those three workers had no job again, and the third only a rerun.
One run took 431 s and another 307, where most took 222; we don't know why. The last 60 s were a third, small wave with **a third of the processors busy**, since a worker of one job can't widen its run.

**With 2 workers, the last work was spread unevenly.** Seeds 57 and 58 took 93 and 87 s on one worker, while the other, which had less left, made seeds 59 and 61 to 64 in 17 to 34 s each and was idle from 350 s on.
The tail is 40 s, a tenth. The start cost more: 19 of the first runs took 103 to 165 s each, and most later ones about 65, so half of the seeds were stored only at 247 s.

## What stands in the way

The processors were mostly busy, so each seed must be given less to do. In order of size:

1. **Process ids.** A run has 3,900 processes, so only seven fit at once. A seed then runs on several threads or is packed and confirmed, and costs 100 to 210 core-s where one unpacked thread needs about 70. We didn't measure with a larger `kernel.pid_max`.
2. **A single run** is at twice its roofline: 70 core-s against 36.5.
3. **Writes that are not results,** probably confirmation's packets. The first column wrote 46.9 GB to store 9.9, which alone takes this disk 62 s. With 32 workers the writes came together, and cost the processors 18 s of waiting.
4. **Waves and the tail.** A run can't gain threads, nor move to the idle worker.
5. **The first seed** keeps the fleet waiting for 14 s, a fifth of the limit.
