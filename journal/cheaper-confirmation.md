# Packing only the hosts that are cheap to confirm

**Problem.** A machine with 32 processors and 32,768 process ids fits seven unpacked Driftnets. So 32 workers of one job each packed every host, and [ran each again](bugs/pack-far-pointer.md). That cost 1.3 times an unpacked run, and kept 5 GB of packets
for each seed, which Linux wrote to the disk.

[We had read](where-the-time-goes.md) that sweep's 28,000 process ids as the confirmations'. But a confirmation has one host alive for each worker. More likely the packets of 32 runs took half of the free disk, and the runs began again unpacked. We have not checked that.

| a better rule? | why not |
|---|---|
| confirm a sample of the hosts or seeds | promise 1 would then hold only mostly. That is `--screen` |
| confirm as the run goes | every host needs a live process again |
| two packed runs with different neighbours | it costs more, and a pointer may hit in both |
| **leave as many hosts unpacked as the run's share of the ids allows** | chosen. A confirmation costs what a host's traffic does, and a pack saves what its wake-ups do. Relays have the traffic, and clients the wake-ups |

The rarest kind is spared first, and of a kind its first hosts. A quarter of the ids stays free for reruns. If the run turns out dense, later ones pack all.

These are whole runs of the full-size Driftnet on one worker, with their 6 core-s of starting and ending, in three rounds on an otherwise idle AMD EPYC of 32 processors. Sixteen variants ran at once, on a processor each.
The shim's profile was stale. All variants of a scenario had one digest.

| core-s for 36 s | rounds | share of the first row |
|---|---|---|
| unpacked, 3,900 ids | 65.4, 51.3, 48.7 | |
| all packed and confirmed | 83.8, 65.8, 63.9 | 1.28, 1.28, 1.31 |
| **630 relays unpacked** | 69.0, 55.4, 54.1 | 1.06, 1.08, 1.11 |

Packets now also stay in memory while half of the machine's is free (`engine/src/stash.rs`). Both packed rows have that, and it was not timed by itself.

## Workers or packs, again

A sweep of 32 seeds of 20 s in one process, twice each:

| | wall time, s | core-s |
|---|---|---|
| `2d8b375` | 51.5, 49.5 | 1,455, 1,378 |
| **seven unpacked runs at once, on four or five workers each** | 53.6, 47.5 | 1,434, 1,334 |
| 32 runs at once, each on one worker and packed in part | 67.6, 63.2 | 1,355, 1,228 |

The last takes 0.93 and 0.89 of `2d8b375`'s CPU, but left over a third of the processors idle. So the rule stays. The likely cause, by the code alone: the last seven jobs are made unpacked, and must then wait for
the others' ids. The next attempt should keep those packed too.

**Not measured:** the main job itself, with 32 workers. The quiet machine lacked etcd.

## Workers that stayed idle

A machine whose runs lack room gets fewer jobs, and used to get one more for each round of them. With rounds of two minutes, three workers were idle to the end. It now gets an eighth more for each round. That was not timed.
