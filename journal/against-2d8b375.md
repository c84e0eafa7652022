# The main job and real networks, against `2d8b375` and Shadow

**The problem.** The manual's figures came from many builds and machines, and most from one run. These are releases on a quiet 32-core virtual machine, an AMD EPYC with 128 GiB, three times each.
Its host has other tenants, and the same run's CPU varied by up to two fifths, and in one round by more. CPU is that of the command and all its descendants. Cells give the rounds in order.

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

### Shadow without its traps

The manual used to have this table. It is the wall time for a steady simulated second of 3,900 processes, at `5da14ae`, on a 32-core Intel Xeon virtual machine. It was not measured again.

| scenario | cores | Tidelock | Shadow | Shadow without traps |
|---|---|---|---|---|
| Driftnet, on a graph (one run each) | 1 | 1.23 s | 15.2 s | 9.9 s |
| an overlay with paths of 5 ms | 1 | 2.7 to 3.1 s | 15.7 s | 9.6 s |
| the same | 8 | 0.30 to 0.35 s | 2.84 s | 0.84 s |
| the same | 32 | 0.11 to 0.16 s | 0.49 s | 0.20 to 0.34 s |
