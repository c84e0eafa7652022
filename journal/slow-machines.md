# Idle workers at a hunt's start, and slow ones at a sweep's end

**The problem.** A study of the fleet timed both with checkers that sleep. On 40 idle workers a hunt finished 12 runs while a sweep finished 151.
With 6 of 24 machines 2.7 times slower, 12 seeds took 2.8 runs' time, sweep after sweep. [On real machines](real-machines.md), too, the last seed came four minutes after the rest.

## A hunt's start

| option | verdict |
|---|---|
| measure the fleet by Little's law, from the hunt's own results | What it did. It can only double in a run's time, and fell back to two runs whenever results came in waves |
| order 50,000 runs at once | Every worker is busy, but no run learns from those before it, and an interrupted hunt owes them all |
| **the dispatcher says how many runs the order could have at once** | Chosen: its own slots and the idle ones, or its user's share if that is more. The hunt keeps twice that on order |

Two more things held it back. A hunt sized its jobs by processor time, so runs that mostly wait went eight to a job; the dispatcher now caps that by wall time.
And the window doubled every 3 s on its way to the first round, which for 40 workers and runs of 5 s was more than a run's time. It now does so every 0.4 s, if jobs take over 3 s.
These three were not timed apart. Together, in five runs' time on 40 workers, a hunt finished 199 runs and a sweep 145 (one run, a development build, a machine at load 100).

**What is left.** The submitter makes a store's first run itself, since only that shows which files workers need. So a fleet is never busy before one run's time. [550 workers](thousand-workers.md#what-held) were after 1.4.
A short trial run with the runner's `until` could give most of the files at once. That has not been tried.

## A sweep's end

A worker's *slowness* is the least of its last three jobs' times, each as a multiple of its sweep's median. The least, so that one long seed doesn't mark a machine.
The median is of a sample of all results: by the latest ones, the slow machines of a round would be compared only with each other.

There are three changes: quick workers are asked first; a slow worker leaves a job that quick ones would finish sooner; and idle workers race a job whose holders may all be slow.
These figures are in runs' times, from `sweep/src/tests/dispatch/pace.rs`: the real dispatcher in virtual time, with every fourth worker 2.7 times slower. *End* is the time from the last seed's start.

| | before | quick first | and leaving | and racing, without leaving | all three |
|---|---|---|---|---|---|
| 12 seeds on 24 workers, first sweep | 2.80 | 2.80 | 2.80 | 2.80 | 2.80 |
| the next three such sweeps | 2.63 to 2.83 | 1.07 | 1.07 | 1.07 | 1.07 |
| 417 seeds on 80 workers (6.19 at best) | 8.30 | 8.30 | 7.00 | 7.00 | 7.00 |
| its end | 2.79 | 2.79 | 1.05 | 1.49 | 1.05 |
| the end with 400, 440 and 465 seeds | 1.00, 2.34, 2.25 | the same | 1.01, 1.04, 1.04 | 1.00, 1.14, 1.88 | 1.01, 1.04, 1.04 |
| equal machines, every seventh seed four times as long | 13.10 | 13.10 | 13.13 | 13.10 | 13.13 |

So leaving and racing each give the same whole time here. Racing added nothing to leaving in these draws, and cost six runs in the second sweep.
It is kept for workers that have finished no job yet: if three of those get a seed, one is slow 58 times in 100, and with three holders each 5 times. A hunt's last runs have only that rule, too.

With real processes, 12 seeds took 1.3 runs' time on 12 quick machines, and then 1.1 twice on 18 quick and 6 slow ones (one run).

### The first sweep on fresh machines

It gains nothing by those three. Racing every job of an unknown worker would mend that, but would double the cost of each small sweep on an even fleet that has scaled up from nothing.
A race after 1.25 times the median would give 2.25 by arithmetic, and would race every long seed. Neither was built.

Instead a worker times a *probe* at its start: a millisecond of arithmetic and system calls, nine times. Workers that have made no long run are asked in the order of their probes, in steps of 1.4 times.
That decides only who is asked first, so a wrong probe costs no run. In the model, with each probe off by up to a quarter, the first sweep of 1, 12 or 18 seeds on 24 workers takes under 1.3 runs' time, where 12 took 2.80, and makes no run twice.

A probe sees a slow processor, or one that is crowded at that moment. It doesn't see a slow disk, a later neighbour, or a checker that sleeps, and it has not been tried on real machines of two kinds.
A first sweep with more seeds than quick workers, and fewer than twice as many, still waits for the slow ones.
