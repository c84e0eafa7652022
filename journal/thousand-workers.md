# What grows with the number of workers

**The question for real machines.** Do finished seeds an hour grow at 90% of proportion from 100 to 1,000 workers, for a sweep and for a hunt, while a tenth of the workers, a shelf and the elected keeper die?
It takes two sizes, 100 and 1,000 machines of one core, each for one sweep of the full Driftnet and one hunt. The small one goes first, since it also tries the scripts.

One machine can't answer it: here the workers' own processor time is the limit. It can show what breaks. All figures below are single runs of `bench/scale.py local` with a development build,
on 8 cores of a machine at load 80 to 100. That makes each call far dearer than in a release.

A worker whose run is a sleeping checker takes 12 process ids, and 8,000 were to be had. So 1,000 workers ran only tiny seeds, of which the machine takes a dozen at a time, and 550 were all busy.

## What broke

With 550 busy workers the keepers lost their seats over and over, with no fault. Clients' handshakes and calls shared two threads with the rounds. A round that was late cost the seat,
every client then connected to every keeper, and the next round was late too.

| 550 workers, runs of 25 s, with the faults | seats lost for no fault | seeds an hour |
|---|---|---|
| before, with workers at the servers' priority | 5 in 40 s, and then it was stopped | 12 seeds in all |
| workers at `nice 19`, as if the servers had cores of their own | 3 | 15,100 |
| and the three changes below | 0 | 36,100 |

- **Clients have threads of their own.** A connection that carries rounds moves to the keeper's main threads after its handshake. Keepers mark their other connections, for inputs and relayed calls, by ALPN.
- **Relayed calls share one question of who is elected.** After an election most clients relay for a minute, and each waiting call asked both other keepers every second.
- **The desk rests** after a long round of handing out jobs, for nine times as long. Each call of an idle worker began a round over all the others.

The three were not timed apart. The profile had the dispatcher at 15% of the keepers' time, so we take the first for the one that matters.

Idle workers also counted the keepers' delay as time lost, so with 1,000 of them the report always named `queue` as the bottleneck. Now only an answer with a job counts.

## What held

A third of the way through each count of 45 or 60 s, the elected keeper, a shelf and a tenth of the workers were killed. The rows marked * were made before the three changes.

| | workers | seeds an hour | for each living worker | a run's mean time | 95% had begun a run, after the first | elections |
|---|---|---|---|---|---|---|
| sweep, runs of 25 s* | 100 | 8,300 | 88 | 26 s | 5.8 s | 1 |
| sweep, runs of 25 s | 550 | 36,100 | 70 | 40 s | 10.5 s | 1 |
| hunt, runs of 25 s | 550 | 22,600 | 44 | 42 s | 9.7 s | 1 |
| sweep, tiny seeds* | 1,000 | 315,000 | | | | 1 |
| hunt, tiny seeds | 1,000 | 211,000 | | | | 1 |

From 100 to 550 that is 79% of proportion, and so **no pass**. At 550 the runs themselves took half as long again, since the workers were short of processor time. We didn't find out why the hunt made less than the sweep.
A hunt on 100 workers, at load 250 to 285, outlasted its time limit before it gave a figure. etcd timed out in that run, and there were three elections for no fault.

In each row of the table, every stored byte was read back, and eight runs that were made again had their digests.

## What still grows

- Each waiting worker asks its keeper every 1.5 s whether it still serves, and each busy one renews its lease every 2.5 s: about 1,100 requests a second for 1,000 workers.
- Handing out a job looks at every worker a few times, and a tick at every lease.
- After an election no new job is handed out for 10 s, whatever the fleet's size.

## A notice, and the first seed's second run

A study's script for `--drain` waits until a lone worker has logged one finished run and two starts. It never sees that, since the worker's first job is the first seed's second run, and so it can't tell.
To put second runs last would satisfy it, and would delay the news of a scenario that isn't deterministic until the sweep's end. So the order stays.
`a_worker_that_drains_stores_its_run_and_takes_no_other` is as strict: it holds a run for as long as it likes, gives the notice, and requires that run to be stored and no other begun.
