# The window

The window is now sized by the [dispatcher](jobs.md), for all sweeps at once. The controller is the one below; standby, permits and NATS are gone.

**The problem.** With [patient clients that rest](store.md#on-real-machines), 1,012 workers still got only 66% of a store's best rate in their first half
minute, and the slowest 1% of waits were 55 s when a server failed. On one machine, 600 workers made 611 seeds in a minute and 12 made 1,345.

There were three causes. Every worker took a job at once, so Little's law made each wait as long as the store needed for a thousand jobs. Every worker
fetched the programs, even those whose work the store had no time for. And workers that shared a machine ran far more seeds than it had processors.

| option | why not, or what came of it |
|---|---|
| each worker waits a random time before its first job | it can't know whether it is one of ten or of a thousand, so small fleets would pay for large ones |
| workers hold their jobs and ask for leave to upload | the seeds would wait in workers, where a failure costs them, and not in the queue |
| the queue hands out only so many jobs, and the submitter sizes that by the store's delay | chosen. NATS has the limit already, as `max_ack_pending`, and it can be changed while the sweep runs |

Workers that find the window full don't ask, or NATS would serve all thousand in turn and each would fetch the programs. Without a submitter they
double it, and resting takes over. `window/tests.rs` runs the real controller against a model of a store.

## Wrong guesses

- *Each late job should shrink the window by its share of its own time.* That is Little's law for one job. But a saturated Ceph starves a few requests for
  20 s and serves the rest in one, and weighted so, those few counted for little. The window stayed at 560 where 300 would do.
- *Slow start may triple.* The signal comes a job's time late, so it overshot to 590. It doubles now.
- *The submitter's first run says how long a job takes.* On a busy machine 158 jobs started at once, on 8 processors, and a seed took up to 29 s in place
  of 0.2. The window now always starts at 16, and opens towards the estimate only while no job has ended.
- *Too many workers on a machine merely share it.* 17 workers on 8 processors made 20 seeds a second, and 12 made 35. We take that for runs spoiling each
  other's caches, and did not measure it. A rule by the load alone let 17 to 32 in, since all look before any has started. So a machine has permits, which can't be raced for.
- *Backups are for stragglers.* With long jobs and idle workers, every job was offered after a lease, and an idle worker has no standard to judge by:
  283 runs were started before 78 had finished. A job now carries its expected time.
- *Three failures are the seed's fault.* In that same sweep of full Driftnets, four healthy seeds were set aside because other workers held the machine's process
  ids. Such a failure now leaves no record. When several runs start at the same moment and all fail, it still does: 9 times in the next sweep, and no seed was set aside.

## On real machines

All had 8 cores, with TLS to the store and the queue. Traffic went through tunnels that use those cores, and speeds vary between runs and machines. These
machines were faster than those of the earlier table: without a window they already did well at first. The figures are `bench/sweep_waits.py`'s, for small
Driftnets on three servers and 24 to 28 machines of workers, in runs of 20 to 35 s. *Steady* leaves out the first and last tenth of the seeds. These are all the runs.

| version | workers | seeds a second | steady | slowest 1% of waits |
|---|---|---|---|---|
| no window | 1,008 | 500 | 653 | 15 s |
| the first window | 56, 200, 1,008 | 208, 506, 451 | 243, 568, 519 | 1.6, 4.2, 19 s |
| every second counts the same | 140, 1,400, 1,400 | 469, 404, 496 | 546, 451, 555 | 2.5, 16, 18 s |
| doubling, and a rule by the load | 96, 170, 280 | 412, 607, 623 | 438, 666, 687 | 1.6, 2.9, 4.4 s |
| the same | 1,400, three times | 598, 534, 561 | 690, 598, 620 | 7.6, 9.2, 8.4 s |
| starting at 16 | 96, 240; 90 for 65 s | 419, 507; 397 | 477, 599; 441 | 1.4, 7.3; 1.4 s |
| the same | 1,536, three times | 610, 679, 546 | 726, 795, 656 | 7.9, 3.7, 7.7 s |
| with permits | 240 | 532 | 633 | 4.2 s |
| the same | 1,536, three times | 576, 602, 536 | 725, 760, 672 | 2.9, 3.4, 3.8 s |

About 150 workers saturate that store. The median of the last three steady rates is 91% of the best in the table. With 90 to 96, which offer about two thirds of what it takes, workers simulated for 90%, 83% and 87% of the whole run. The 83% is
the shortest run, of 26 s, in which slow start and the last jobs count most.

| with faults | what failed | seeds a second | slowest 1% of waits |
|---|---|---|---|
| 30,000 small Driftnets, 1,400 and 1,536 workers, three servers | one server was cut off at the peak, was killed, and came back after 29 s | 439, 468 | 16, 13 s |
| 1,536 workers, with permits, stopped after 68 s | the same, and the queue got stuck | 217 | 14 s; the longest was 36 s |
| 20,000, 1,540 workers, five servers | a server lost power; one machine of workers was destroyed, two were paused and three cut off | 438 | 16 s |
| 120 full Driftnets, 1,008 workers, five servers | the like, with one machine paused, two cut off, and the server killed | 0.5 | 98 s; the median was 11 s |

In the second row NATS 2.9 elected no leader for one consumer, though two of its three servers were up. We didn't know why, or whether changing the consumer's
limit has a part in it. No job was handed out for 30 s, since the submitter waited for the workers to fall silent first. It now builds the queue again after 15 s of errors.
That is tested in virtual time, and has not met the real fault. We later paused one of three NATS 2.9.10 servers on loopback 16 times, under load, and in half of those changed
the limit ten times a second. Both consumers always had a leader within 9 s, so changing the limit is not enough to cause it. [Survivors whose logs differ are](bugs/queue-without-leader.md).

The destroyed machines' logs are lost. A wait includes any run that had to be made again, and a full Driftnet took 99 s. After the 20,000, the workers verified all
20,473 stored runs in 9 s. 150,000 tiny seeds took 1,536 workers 10 s on three servers, and the slowest 1% of their waits were 2.8 s.

**On one machine** of 8 cores, with the servers held to two of them, these are the seeds that 600 workers finished in their first minute, as a share of what 12 did.
Each figure of a row is from another machine.

| version | |
|---|---|
| a first window by the estimate | 21%, 26%, 25% |
| starting at 16 | 70%, 74%, 83% |
| idle workers ask less often | 74%, 69%, 73% |
| with permits | 100%, 91%, 87% |
