# What forks and branches share

**The problem.** A [fork](forks.md) and a [branch](search.md) save time by sharing a past. Three false passes came from sharing too much: all of the chaos, a workload's
generator, and the Antithesis SDK's numbers.

**Advice must be safe, and a notice complete.** Nothing says which process is the workload, so the two err in opposite directions. Advice takes for a workload all that isn't plainly
a server or a step before one, and needs some process that begins at the fork or later. The notice names every process that begins before the fork, likely workloads first.

| to tell a server from a workload | |
|---|---|
| it has drawn no random bytes | Useless: every process gets `AT_RANDOM`, and glibc's `malloc` calls `getrandom`. |
| it listens on a port | A run's summary doesn't say, and a screened run has no trace to read. Not built. |
| it is expected to keep running, gives no orders, reports no `setup_complete`, and has a `ready` if any process has | Chosen. An endless workload that meets all that, beside a later probe, still gets the advice. The forked hunt then names it. |

A fork at a given time is judged by the scenario alone, so its notice says "can begin". To run the start for the facts would double its cost on the submitter's machine.
A fault that a call or a line sets off is drawn once, before the run, so any fork shares its draws, and none is advised.

**A branch reseeds.** Before, 704 runs reached the third of six steps and none the fourth. Now a hunt finds the sixth, which is one seed in 262,144, within the 1,500 runs that we gave it.

- The stream is changed at the next draw, and not by a timer. A timer would wake every host of every branch, and a snapshot would have to renew it.
- Chaos is written out as faults by `trace scenario` and `shrink`, and its branches go with it. So the reseeds are a list of their own, `general.reseeds`, which the branches only imply.
- A calm future of `explain` drops later branches of chaos but keeps their reseeds, since it asks about faults alone. A redrawn future drops both.
- A change at the next draw could land after a fork, and give all seeds the shared seed's stream. So the last reseed before a fork is repeated at the fork, with the run's own seed.
- With the SDK's assertions among the checks, a hunt also branches after chaos has ended.

A generator that a program has seeded earlier still goes on as it did. `hunt --branches` says so.
