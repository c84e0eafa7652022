# Jobs without a queue

**The problem.** NATS held a copy of what was still to do, and much of the code repaired that copy: a submitter that built it again, workers that did so from *orders* when there was no submitter,
a turn to do it, probes and roll calls between workers, and a worker's look at the store before each doubtful job. Even so a fleet served one store. A second user's ten seeds waited behind the first user's
whole sweep, a rebuilt program needed new workers, a worker that got SIGTERM counted as dead, and idle workers polled.

| option | why not, or what came of it |
|---|---|
| keep NATS, with a stream for each sweep | shares, memory and builds all need somebody who sees every worker and every order. And the copy would still need repair |
| jobs and leases as keys in etcd | a write to a quorum for each claim and renewal, of things that may be forgotten. Clients would need etcd's rights |
| the elected keeper derives the jobs from the ledger, and keeps leases in memory | chosen. The same dispatcher runs inside a sweep on one machine |

## The design

- **A call tells a worker's whole state.** So a call may be lost or repeated, a job that it doesn't name is handed back, and a new keeper learns the leases from the first calls. It leaves standing orders alone for a lease
  meanwhile, 10 s at most. SIGTERM is a last call that names no job.
- **The dispatcher believes only the ledger.** When a job ends it reads up to date, and whatever the runs still lack is queued again. Workers lost their triage, their probes and their rebuilding.
- **A fact costs time only for the runs that it names.** An order is compared with the results once. Sweeps with nothing to do are dropped from memory, and their facts only skimmed.
- **A hunt's runs are not in the catalog,** which every client reads. They extend its order from among the sweep's own facts.
- **Blame keeps its rules,** and is now decided in one place. One fact is new: a worker that ends a trial alive says so. Before, its death at any later time counted against the seed.
- **Another version's runs are made by that version,** as a child of the worker, since only it can read its traces. `--allow-any-build` is off because a binary, like a checker, runs outside the simulation.
- **A machine's permits became a count in the dispatcher,** which sees all its workers. The window is the [old controller](window.md), now one for all sweeps. Workers no longer rest or stand by, since there is always a controller.

`verify --queue` is gone. Its workers' word was a second way to believe a trace, and keepers now audit every copy anyway.

## Figures

All from one machine of 32 processors, with a load of 40 to 70 from other work. The fleets had three keepers and three shelves on loopback, and a less optimised build.

| trial | result |
|---|---|
| 60 seeds of 2.7 s on three workers, which get SIGTERM after 6 s on average; lease 1 s | 80 s, 44 workers replaced, 98 runs started, no takeover, no control run, none set aside |
| `--detach` of 1,000,000 seeds | 3.2 s. The elected keeper had 137 MB, and the others 70 |
| ten seeds behind those, on two workers, before the last point below | another scenario 10 s; the same scenario, at 0.25 s a seed, 19 s |
| the same afterwards | 1.7 s; 3.6 s. Each is one try |
| 300 idle workers | 0.044 of a core on the elected keeper (0.019 with none), and 0.10 for all the workers |
| 4,000 tiny seeds by those, on four processors, with the elected keeper killed after 15 s | 33 s. No job began for 14 s: the election, and then the lease's grace. No seed was finished twice |
| 1,000 workers in virtual time, with a new keeper while all have jobs (`dispatch/tests/mod.rs`) | 3,000 runs begun for 3,000 seeds |

On one machine, with `--jobs 4` and builds as users make them, alternately. The load hides any small difference. The new build also has the new store.

| | `77cac5d` | `f4b1b34c` |
|---|---|---|
| sweep of 3,000 tiny seeds | 27.3, 18.2, 14.0 s | 24.5, 10.6, 12.5 s |
| hunt of 1,000 tiny runs | 6.8, 2.3, 9.0 s | 9.5, 2.1, 6.4 s |

## Wrong guesses

- *An elected keeper that clients can't reach will lose its office.* It still reached its peers, and so no job was handed out for as long as the cut lasted. A client whose call no keeper has served now asks the others
  to relay it. Always relaying would hide a paused keeper from the client's probes.
- *A worker can forgive a postponed seed.* Keepers rightly refuse that, since the same fact can void a result. The dispatcher commits it, and that is all that it writes.
- *A race is over when the loser is told.* Until the loser's next call its job still looked slow, and the winner was sent it again.
- *A silent worker's job is a slow job.* It was raced just before its lease ended, so the new worker didn't learn that it was a suspect.
- *Equal numbers of jobs are equal shares.* A job that was only being stored still counted, so a user with short jobs lost the worker after each, and waited for another's job of 4 s. Now only running jobs count, and time decides between equals.

## Not done

- A worker that is killed without warning during a trial still counts against the seed. If machines die about as often as a run ends, three such deaths can fall on a healthy one. The fleet's own rate of deaths could set how many are needed.
- Memory is judged by a sweep's mean run, and process ids only by the worker. A sweep whose seeds differ widely can still fail on a small worker, which then leaves them to others.
- The window's first guess is 128 MB/s however many shelves there are, so a thousand workers with long jobs take a few rounds to start.
- A new keeper reads every sweep's facts once, and holds all the histories of a sweep that is awake.
