# Filling a machine with runs

**Problem.** A sweep of 32 full Driftnets used six of 32 cores: process ids admitted six runs, and each had one worker. Watching their memory took up to
28% more, which nothing counted, and a hunt's first wave could cost many times its `--core-time`.

The figures are single runs on 8 cores of a machine with a load of 30 to 100, which was told of a container with few ids. They show only large differences.

## Workers or packs

Eight seeds of a quarter of Driftnet, for 20 s each, with 2,400 ids:

| option | wall time | CPU of a run | outcome |
|---|---|---|---|
| one worker each, and three quarters of the ids: one run at once | 65.8 s | 7.9 s | the old way |
| **seven eighths of the ids, and the idle cores as workers: two runs on four each** | 11.4 s | 9.7 s | chosen |
| eight packed and confirmed runs on one worker each | 17.4 s | 15.8 s | chosen only if an unpacked run would need over eight workers |

By itself the second run at once gains a factor of 2, and the four workers 2.8. The eight is a guess from these figures, since we did not time wider runs. Packed and unpacked
runs could be mixed, but with fewer workers than that the packed ones only cost more.

A run gives up its cores and ids when its guests have gone, and is written out beside the next. That overlaps 0.15 s of these runs, and 0.7 s of 13 for the full Driftnet: 5% of either.
A run that may need a control keeps them. Confirmation keeps packets on the disk, and many runs at once could fill it, so all together now leave half of it free.

## The first wave and the last

A run can't change its workers, so they are chosen from guesses.

- A packed run is guessed to need 16 ids, and asks before it starts more. It used to count as unpacked until one had ended, which wasted the first wave.
- If the first runs grow and crowd each other out, a survivor begins again once it could have four times its workers.
- The dispatcher says how many jobs are to come. A late run is due the share of the cores that it has of the work that is left, and waits a little for them.
  Its gain was not measured. Twenty seeds on 32 cores still take as long as one seed on one core: only workers that can join a run would mend that.

## When packing wins

CPU on one worker, with the confirmation:

| scenario | calls and packets a wake-up | CPU a wake-up | packed against unpacked |
|---|---|---|---|
| a quarter of Driftnet | 38 | 135 µs | 1.36 |
| the same at 5 ms | 7.0 | 51 µs | 0.93 |
| the same at 0.5 ms | 3.7 | 34 µs | 0.65 |
| gossip | 3.2 | 37 µs | 0.70 |

*A wrong guess:* that CPU for each wake-up could decide alone. Our first limit of 25 µs came from a quiet machine, and on a busy one all of these cost more. So the count of records
decides, and CPU only rules out programs that compute. A first run of 600 gossips, which found that out and began again, took 10.6 s in place of 16.4.

## Core time

Each result now carries its share of the sweep's own CPU, and of runs that left no record. For six full Driftnets the results add up to 285.7 s, and `time` showed 286.7.
A run's memory is measured less often if that would take over 0.5% of its cores' time.

A hunt knows no cost until a run has ended. We weighed on paper starting all runs and shedding the youngest as the budget ran low, but for runs of 30 s that wastes
nearly half of ten minutes. So it first starts one run for each ten minutes of its budget, which costs the wall time of one run. What is still going at 5% over is dropped.
