# Sweeps

**The problem.** One result for each seed, from a queue that may lose or repeat jobs, and a store that has no conditional write
and may say "not found" for what it has confirmed.

**Exactly once is the reader's job.** Workers only add notes, and equal digests are one result. Nobody races for a name.

**Collection.** "Delete parts that no result names" trusts a listing, and races a late commit. "Delete them once the seed has
another result" lets two collectors with different stale views delete each other's copy. So copies are ordered, and one goes only
when a later one with the same digest has been read in full. The price is that a dead attempt that started last is never freed.

**The bundle.** Learning paths from waiting seeds is slow: when the submitter's own first run was once lost to a store outage,
`od` alone took 28 seeds to find its loader and libc. So the submitter now repeats that run until it is stored.

## On real machines

100 one-core VMs as workers, and three 8-core VMs that each ran `nats-server` 2.9 and Garage 2.5 on a loop-mounted disk. Traffic
went through tunnels, and processors differ by up to 2x. Each figure is from one run, by `bench/sweep_waits.py`. A seed's *wait*
is from its turn in the queue until its trace is stored, less the time that it ran.

**1,000 worker processes** (on 90 VMs) and `bench/tiny.yaml`:

| Garage's metadata | seeds a second | |
|---|---|---|
| not synced | 2,050 | 100,000 seeds in 49 s, and 81 s until the submitter had read them all |
| `metadata_fsync` | 290 | stopped after 50 s |
| that, and `chattr +S` | 40 | stopped after 50 s |

Coordination is a job, a listing, two writes and two reads for each seed, and a listing and a read by the submitter. In the first
row it took a median of 64 ms, and 1.1 s at the 99th percentile, with eleven workers sharing each core. With the syncs that
durability needs, Garage's one database writer sets the pace.

**Scaling**, with `metadata_fsync` and `+S`, and seeds that compute for 2.5 s and keep a small trace:

| machines | seeds an hour, without the first and last tenth | with them | wait: median | 99th percentile |
|---|---|---|---|---|
| 10 | 12,200 | 11,400 | 85 ms | 1.5 s |
| 100 | 116,000 (95% of linear) | 103,000 (90%) | 160 ms | 7.4 s, or 1.1 s from being taken |
| 100, then a server and ten workers cut off | 31,000 | 32,000 | 2.9 s | 31 s |

The cut-off sweep finished, with the digests of the other. Driftnet seeds of 150 simulated seconds with `--keep-failing-only` took
43 s for 140 on ten machines, and 42 s for 1,400 on a hundred. Keeping the small Driftnet's 0.85 MB traces, a hundred machines
managed only 13 seeds a second with `+S`, and 56 without: **large traces do not scale on three such nodes.**

**A second try at the last two rows was worse, and we don't know why.** Without a failure it made 68,000 seeds an hour with a 99th
percentile of 10 s. With the cut it had 514 of 1,201 seeds after 158 s, with waits of two minutes, when our time on the machines
ran out. It differed in three ways: jobs were published in order; Garage's `rpc_ping_timeout_msec` was 2,000, which we suspect of
parting the two busy survivors and have taken out again; and the order to stop the old servers had not been confirmed.

**Power cuts on every store node at once.** We compared what workers had logged as finished with the store afterwards.

| Garage | cuts | finished seeds | lost |
|---|---|---|---|
| stock, on three machines, under load | 11 | 15,700 | 0 |
| stock, three nodes on one machine with a slow disk | 65 | 2,057 | 0 |
| the same with `+S` | 65 | 1,197 | 0 |

We expected losses from the stock store, which opens LMDB with `NO_META_SYNC`, and could not provoke one. Probably Garage's own
bookkeeping commits just after each write, and so syncs it. That is luck and no promise, so the docs still ask for `+S`. The cuts
did destroy Garage's unsynced list of peers, so `bootstrap_peers` is needed.

## Wrong guesses

- *A listing of one seed is cheap.* Garage reads a whole page of 1,000 objects whatever the prefix. Twenty workers saw coordination
  grow from 60 ms to 250 ms as the bucket filled, and 1,000 workers brought the store to a stop. Pages now start at six keys, and
  retries back off at random.
- *Jobs that are published together arrive in order.* Every 65th went to the back of its batch, when Tokio made the task yield. That
  is the 7.4 s above.
- *The submitter's progress shows the sweep's.* With the store saturated it read 120 results a second while workers made 2,000.
