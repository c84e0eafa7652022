# Sweeps

This is how sweeps were first built, on Garage. [The store](store.md) tells what replaced that, and why.

**The problem.** One result for each seed, from a queue that may lose or repeat jobs, and a store that has no conditional write
and may say "not found" for what it has confirmed.

**Exactly once is the reader's job.** Workers only add notes, and equal digests are one result. Nobody races for a name.

**Collection.** "Delete parts that no result names" trusts a listing, and races a late commit. "Delete them once the seed has
another result" lets two collectors with different stale views delete each other's copy. So copies are ordered, and one goes only
when a later one with the same digest has been read in full. A dead attempt that started last has no later copy to give way to, so
`collect` first stores the finished run once more.

**The bundle.** Learning paths from waiting seeds is slow: when the submitter's own first run was once lost to a store outage,
`od` alone took 28 seeds to find its loader and libc. So the submitter now repeats that run until it is stored.

**Storing overlaps running.** A worker starts its next seed while the last is stored, but takes no third until that is
done. So a slow store costs nothing until it is the limit, and then fills no disk.

## The sweep that nearly stopped

With a server cut off, a sweep on 100 machines once made 514 of 1,201 seeds in 158 s. **The cause was Garage's quorum reads.** A node
asks itself and one preferred peer, and turns to the third only after `rpc_timeout_msec`. It goes on preferring a silent peer for over a
minute. Every request reads, a write too, so each took that timeout of 3 s, and a seed 9 to 16 s.

We cut one of three network namespaces off, with ten of 100 workers, 12 s into 1,200 seeds that sleep for 2.5 s. One run each:

| Tidelock | Garage | the sweep | seeds a second in the minute after the cut |
|---|---|---|---|
| before `1263be8` | quorum reads | 980 seeds when stopped at 100 s | 5 |
| after | quorum reads | 1,005 when stopped at 100 s | 7 |
| before | `consistency_mode = "degraded"`, and no other change | done in 45 s | 35, after a dip of 10 s |
| before | as in `docs/deploy` | done in 54 s, after a slow start | 35, after a dip of 10 s |
| after | as in `docs/deploy` | done in 45 s | 35, after a dip of 10 s |

So each node now reads alone, and Tidelock makes the quorum: it asks two endpoints of three before it takes anything for absent, and
puts one that fails at the back of its list. A silent server then costs each client 4 s, once. `tests/tests/fleet` cuts servers apart.

## On real machines

Three 4-core VMs each ran `nats-server` 2.9 and Garage 2.5 with every durable setting, `chattr +S` too, on a disk that syncs in 0.09 ms.
Traffic went through tunnels, and a seed's time differs by up to 2x between machines. The figures are `bench/sweep_waits.py`'s, from
the first seed taken to the last stored. A seed's *wait* is from its turn in the queue until it is stored, less the time that it ran.

**Scaling**, at `28d30cf`: one-core workers and `bench/busy.yaml`, 24 seeds of 1.9 s for each. These are all the runs that were made.

| machines | seeds an hour | of linear, against the better 10 | wait: median | 99th percentile | most |
|---|---|---|---|---|---|
| 10 | 16,900 | | 73 ms | 0.16 s | 0.2 s |
| another 10 | 15,500 | | 79 ms | 0.16 s | 0.2 s |
| 100 | 162,000 | 96% | 86 ms | 0.41 s | 0.7 s |
| 100 | 158,000 | 93% | 71 ms | 0.37 s | 0.8 s |
| 100 | 165,000 | 97% | 67 ms | 0.22 s | 0.3 s |
| 100; at the peak, server `a` and ten workers cut off | 138,000 | | 83 ms | 4.1 s | 12.1 s |
| the same with `b` | 140,000 | | 77 ms | 4.1 s | 10.2 s |
| the same with `c` | 139,000 | | 76 ms | 4.1 s | 12.7 s |

The times are from the workers' logs, in which every seed had the same digest in all these sweeps. The longest waits are a lease.
The queue leaves a worker's first request unanswered while it is being created, which costs 3 s once. When a cut was mended, the next
sweep took 10 s or more to start, until the queue's servers had a leader again.

An earlier version scaled by 90% once and by 55% the next time. Its store took 40 seeds a second and 100 machines offered about as many,
with no overlap of storing and running. That is our explanation; we did not run that version again.

**1,000 worker processes** and `bench/tiny.yaml`. Coordination is a job, a listing on two nodes, two writes and two reads for each seed,
and a listing and a read by the submitter. Times in this table leave out the last write, except where marked *.

| workers | seeds | seeds a second | coordination: median | 99th percentile |
|---|---|---|---|---|
| 2 | 1,000 | 39 | 46 ms | 0.12 s |
| 200, on 2 machines that were short of processor | 4,000 | 154 | 1.2 s | 2.8 s |
| 240, on 4 machines | 5,000 | 191 | 1.7 s | 3.5 s |
| the same, with a disk that syncs in 0.2 ms | 2,000 | 90 | 3.5 s | 5.3 s |
| **1,000**, on 4 machines | **100,000**, in 633 s | 158 | 9.7 s | 20 s |
| 1,000, on 100 machines * | 7,000 | 158 | 10.6 s | 17 s |

So a seed costs **about 6 ms of the store's time**, and anything above 50 ms is standing in line for Garage's one database writer. All
100,000 had one result, and none was run twice by mistake. But 68,000 were offered to idle workers as stragglers; the offer now allows
for how slow the store has lately been, and in the last row 200 were. 256 threads for Garage in place of 64 made 181 seeds a second.
Without `metadata_fsync`, which is not durable, an earlier version made 2,050.

One object for run and note together would be slower: Garage takes one commit for an object under 3 KiB and about five for a larger one,
and a tiny run is 2.9 kB. One object for several seeds would be quicker, but collection and the listing of one seed rest on no object being
shared, and a seed that is worth sweeping runs for seconds. We left it.

**Large traces don't scale on three such nodes.** Keeping the small Driftnet's, 100 machines made 40 seeds a second and simulated for a
tenth of the time. `--keep-failing-only` avoids that.

**Power cuts on every store node at once**, with quorum reads but for the last row. We compared what workers had logged as finished
with the store afterwards.

| Garage | cuts | finished seeds | lost |
|---|---|---|---|
| stock, on three machines, under load | 11 | 15,700 | 0 |
| stock, three nodes on one machine with a slow disk | 65 | 2,057 | 0 |
| the same with `+S` | 65 | 1,197 | 0 |
| as in `docs/deploy`, on three machines, under load | 1 | 135 | 0 |

We expected losses from the stock store, which opens LMDB with `NO_META_SYNC`, and could not provoke one. Probably Garage's own
bookkeeping commits just after each write, and so syncs it. That is luck and no promise, so the docs still ask for `+S`. The cuts
did destroy Garage's unsynced list of peers, so `bootstrap_peers` is needed.

## The units, and the first command

The files in `docs/deploy` ran under systemd 252 in four containers, with TLS to the queue: a sweep, `kill -9` of a worker and of one
machine's servers, and a second sweep. That showed that Debian's unit doesn't restart `nats-server`, and that its peers call it by an
address that its certificate lacks. The manifest passes `kubernetes-validate --strict` for 1.37, and has not met a cluster.

`cargo xtask hunt` takes 1 to 2 s after the build, on two processors too, since seed 8 stalls. 26 of seeds 1 to 1,500 still do.

## Wrong guesses

- *A listing of one seed is cheap.* Garage reads a whole page of 1,000 objects whatever the prefix. Twenty workers saw coordination
  grow from 60 ms to 250 ms as the bucket filled, and 1,000 workers brought the store to a stop. Pages now start at six keys, and
  retries back off at random.
- *Jobs that are published together arrive in order.* Every 65th went to the back of its batch, when Tokio made the task yield.
- *The submitter's progress shows the sweep's.* With the store saturated it read 120 results a second while workers made 2,000.
- *The stall came from `rpc_ping_timeout_msec`.* It comes without that setting too.
- *A thread may wait for the store when the program ends.* Its timer panics then. `--stop-at-first-failure` printed a panic in
  5 runs of 25, and in 12 once storing overlapped running. No test looked.
- *A rerun that is put back reaches another worker.* Two workers that did so in step each got their own again, ten times over.
