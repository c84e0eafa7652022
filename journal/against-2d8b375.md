# The main job and real networks, against `2d8b375` and Shadow

**The problem.** The manual's figures came from many builds and machines, and most from one run. These are releases on a quiet 32-core virtual machine, an AMD EPYC with 128 GiB, three times each.
Its host has other tenants, and the same run's CPU varied by up to two fifths, and in one round by more. CPU is that of the command and all its descendants. Cells give the rounds in order.

## The main job

The new build here is `ca711e91`, with a fresh profile in its shim. Scripts ran the commands of `cargo xtask bench --against`, so that three builds could take turns.

### Driftnet

Each build swept 32 seeds of the full, fixed Driftnet for 20 s, and one seed was fetched and replayed. No seed failed, and every replay was identical.
A steady second is the difference of two runs on one core, of which eight ran side by side.

| | the sweep, s | core-s | seeds an hour | the replay, s | a steady second, core-s |
|---|---|---|---|---|---|
| `f8f3e98` | **stopped at 200** each time, with 30 seeds done | 1,205, 1,180, 1,169 | about 540 | 8.3, 8.7, 8.3 | 1.53, 1.53, 1.52 |
| `2d8b375` | 53.0, 52.3, 51.5 | 1,494, 1,435, 1,447 | 2,200 | 3.9, 3.6, 3.5 | 1.22, 1.10, 1.18 |
| new | 51.4, 49.1, 45.9 | 1,452, 1,401, 1,302 | 2,350 | 4.2, 3.6, 3.6 | 1.05, 1.04, 1.03 |
| new, screened | 39.1, 33.6, 36.4 | 1,074, 928, 912 | 3,160 | | 0.74, 0.70, 0.72 |

**The sweep's CPU is 0.97 of `2d8b375`'s, where 0.85 was the target,** and a seed takes more than under `f8f3e98`: 44 core-s against 39. That build kept only six processors busy, so all of the gain over it is from filling the machine.
By [the roofline](where-the-time-goes.md#the-limit), such a seed needs 14 core-s. A steady second is at twice its roofline, and a swept seed at three times. The manual had said 3,520 screened seeds an hour, from one run, and no round reached that.

One run on 32 workers took 3.1, 2.9 and 3.0 s. A steady second at 5 ms took 3.3, 3.3 and 3.5 core-s, and screened 1.5, 1.6 and 1.9. In the regions it took 3.5, 2.3 and 2.4, and screened 1.9, 1.7 and 2.0.
The regions' figure may be too low, since the shorter run, which is subtracted, may begin again.

### Real servers

These are default sweeps of `bench/clusters`, with new seeds in each round. Each cluster had 8 processors, while the rest were busy. The fork is where chaos begins. `f8f3e98` has no chaos.

| | seeds | `2d8b375`: core-s a seed | s | new | s | screened and forked | s | shares | target for the last |
|---|---|---|---|---|---|---|---|---|---|
| ZooKeeper | 16 | 51, 44, 42 | 137, 116, 148 | 28, 28, 28 | 81, 94, 96 | 16, 21, 14 | 65, 123, 57 | 0.64, 0.37 | 0.4: met |
| 30 Node.js hosts | 16 | 42, 41, 34 | 100, 95, 95 | 24, 23, 23 | 56, 55, 64 | 14, 12, 14 | 35, 33, 39 | 0.57, 0.33 | 0.27: **missed** |
| etcd | 64 | 11.2, 13.5, 7.5 | 113, 176, 81 | 5.8, 4.5, 5.1 | 55, 59, 52 | 4.2, 4.3, 4.6 | 40, 49, 47 | 0.46, 0.38 | 0.6, with no fork: met |

Chaos draws other faults in the new build, so a part of each gain is from cheaper seeds. RabbitMQ was not timed.
Every exact seed of the new build passed. One of etcd's failed under `2d8b375`, and replayed identically. One forked seed of ZooKeeper failed in each of the first two rounds. We made the first round's again on another machine: in seed 111 a server can't load its database after a fault, and the replay is identical.

### Single runs

These had one core each, beside those sweeps. The Driftnets of both builds ran at the same time, the older with `--no-pack`, and all replays were identical. The others took turns.

| core-s | `2d8b375` | new | share | target |
|---|---|---|---|---|
| the full Driftnet, for 60 s | 107, 106, 87 | 102, 102, 86 | 0.96 | 0.9: **missed** |
| at 5 ms, for 20 s | 99, 98, 84 | 102, 101, 88 | 1.03 | 0.8: **missed** |
| in regions, for 20 s | 131, 134, 114 | 103, 96, 78 | 0.73 | 0.55: **missed** |
| the replay of the first | 89, 78, 94 | 76, 69, 73 | 0.82 | 0.75: **missed** |
| of the second | 90, 81, 83 | 55, 50, 47 | 0.61 | 0.57: **missed** |
| of the third | 104, 97, 108 | 58, 53, 49 | 0.51 | 0.4: **missed** |
| a server in Java | 10.7, 9.8, 9.6 | 8.3, 8.3, 7.0 | 0.85 | 0.8: **missed** |
| in Erlang | 2.8, 2.8, 2.9 | 1.9, 1.7, 1.2 | 0.61 | 0.8: met |
| in Node.js | 5.9, 5.4, 5.6 | 3.8, 4.0, 3.1 | 0.68 | 0.85: met |
| a relay that counts its polls, in C | 16.8, 16.6, 14.3 | 3.6, 3.6, 3.3 | 0.22 | 0.3: met |
| in Go | 19.8, 19.3, 13.0 | 5.5, 4.3, 3.0 | 0.22 | 0.3: met |
| in Python | 24.3, 19.3, 21.2 | 13.5, 13.6, 12.8 | 0.64 | 0.3: **missed** |
| one that reads the clock, in C | 26.6, 26.7, 21.3 | 9.8, 9.2, 9.9 | 0.37 | 0.4: met |
| in Go | 20.8, 21.6, 15.8 | 7.9, 8.2, 5.1 | 0.38 | 0.4: met |
| in Python | 36.7, 30.9, 34.3 | 13.2, 11.5, 23.2 | 0.38 | 0.4: met |

Shares are of medians. The first round's run in regions began again once.

## 3,900 Tors

`examples/tor/resize 900 3000` ran on 16 workers with an empty cache, under `2d8b375` and `4fcbed2e` in turn. Each ran its own example, so the older had `execution: native` and the newer the default.
The runs of the next two sections had 12 other processors meanwhile. Memory is the peak of private pages, page tables and memory files. In brackets it has parked and spilled pages too.

| | core-s | seconds | GiB |
|---|---|---|---|
| `2d8b375` | 4,635 (a), 3,228, 3,049 | 531 (a), 339, 325 | 57.3, 57.5, 57.5 |
| `4fcbed2e` | 2,649, 2,267, 2,464 | 304, 265, 289 | 22.5 (24.2), 22.7 (24.5), 22.5 (24.3) |
| its seed 1, with `--fork-at 150s --snapshot 150s`, once and alone | 2,554 | 284 | 22.8 (24.6) |
| its seed 2, from that snapshot | 845 | 74 | 18.8 (20.6) |

(a) Our processors waited 1,639 s for the host's in that round. In no other did they wait 40.

Every run passed, none began again, and each build had one digest. We had known the older build's memory as 45 GiB, from an estimate by counters. We didn't find out why this method gives 57.

| | target | measured | |
|---|---|---|---|
| CPU, against `2d8b375` | 0.65 | 0.76 by the medians; 0.70 and 0.81 in the undisturbed rounds | **missed.** It is 1.47 times the roofline of 1,680 core-s, which the programs alone need |
| memory | 28 GiB | 22.5 | met. It is twice their working set of 11 |
| wall time | 400 s | 289 | met |
| one more forked seed | 0.2 of the older run | 0.26 | **missed** |
| 4 cores in 14 GiB | 1.25 times the CPU, with 3.3 cores busy | not measured: a run outlasts the 15 minutes that we had for one | **not shown** |

A third of that network, on 4 workers, took 849 (a), 522 and 498 core-s in 6.5 GiB with room to spare. In a budget of 4,778 MiB it took 703, 588 and 633, in 4.3 GiB, with 3.2 cores busy and the same digest.
That is 1.21 times the CPU by the medians. No limit of Linux's kept parked pages out of the page cache.

## Beside Shadow

Shadow is 70d5bbcfd as released, so it traps `rdtsc` and `cpuid`. Its workers didn't spin, and it stored no trace. Each network is one file that both read, with a complete graph of 46 nodes and paths of 10 to 100 ms.
They took turns on the same 4 processors. The Tors are `examples/tor`'s, with 90 relays and 307 clients, and the authorities' keys made beforehand. The peers are `bench/peers`, with `model_unblocked_syscall_latency`, without which Python hung in Shadow.
Driftnet is the full one, fixed, for 20 s. Shadow's memory has its shared memory, and not its hosts' files, which are on the disk.

| | Shadow: core-s | GiB | finished | `4fcbed2e`: core-s | GiB | finished | share of Shadow's CPU |
|---|---|---|---|---|---|---|---|
| Driftnet | 711, 570, 601 | 1.61 | | 69, 54, 61 | 1.96 | | 0.10 |
| 400 Tors | 414 (a), 283, 260 | 2.17 | 307 | 182 (a), 118, 114 | 1.98 | 307 | 0.42 |
| 300 peers in Go | 193, 164, 208 | 1.96 | 298 | 35, 25, 25 | 1.96 | 300 | 0.13 |
| in Python | 299 (a), 206, 186 | 3.49 | 296 | 70 (a), 63, 62 | 2.74 | 300 | 0.30 |
| in Node.js | 253, 215, 246 | 3.13 | 296 | 213, 175, 194 | 6.36 | 300 | 0.79 |

The targets for 400 Tors were 0.5 of Shadow's CPU and no more than its memory, and both are met. From 44 to 72% of Shadow's CPU was Linux's, and [a build without its traps](#shadow-without-its-traps) would narrow each gap.
We still don't know why a few of its peers don't finish.

The manual has the figures of `ca711e91`, which ran the five side by side an hour later, on another such machine and with no Shadow. All finished.

| | Driftnet | 400 Tors | Go | Python | Node.js |
|---|---|---|---|---|---|
| core-s | 65, 69, 58 | 125, 143, 115 | 34, 34, 29 | 71, 82, 66 | 187, 203, 174 |
| GiB | 1.98 | 1.93 | 1.95 | 2.74 | 5.47 |

### Shadow without its traps

The manual used to have this table. It is the wall time for a steady simulated second of 3,900 processes, at `5da14ae`, on a 32-core Intel Xeon virtual machine. It was not measured again.

| scenario | cores | Tidelock | Shadow | Shadow without traps |
|---|---|---|---|---|
| Driftnet, on a graph (one run each) | 1 | 1.23 s | 15.2 s | 9.9 s |
| an overlay with paths of 5 ms | 1 | 2.7 to 3.1 s | 15.7 s | 9.6 s |
| the same | 8 | 0.30 to 0.35 s | 2.84 s | 0.84 s |
| the same | 32 | 0.11 to 0.16 s | 0.49 s | 0.20 to 0.34 s |
