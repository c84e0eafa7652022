# A large Tor network

**The problem.** Driftnet's 3,900 processes are toys. `examples/tor/resize RELAYS CLIENTS [BUDGET]` prints a network of real Tor 0.4.9, in which each client
fetches 289 kB through an exit and checks it, within 240 simulated seconds. It was also the first use of [parking](parking.md) at that scale.

The network is lighter than Tor's defaults in two ways: only guards serve the directory, and Conflux is off. At first it said `execution: native`, because `auto` counted 8 of 33 relays
and authorities for making an RSA key.

[Later figures](against-2d8b375.md#3900-tors), in turn with `2d8b375`, are better.

## The full size, at `13c67750`

This is `examples/tor/resize 900 3000` with default settings and an empty cache, in a release whose shim's profile was stale. The machine was a virtual AMD EPYC of 32 processors and 128 GiB, with nothing else on it.
Each row is one run. **Three ran side by side,** on 16, 10 and 4 processors of their own, and the other two processors sampled memory every 4 s or more. Only the last row ran alone.
These processors are [hyperthreads](scheduling.md), so the neighbours may have raised the CPU times, and we didn't time `2d8b375` beside them.

Memory is private pages, page tables and all nameless files. In brackets it is without the files that are on the disk, which hold parked and spilled pages. No limit of Linux's enforced the budget, so those could stay in the page cache.

| run | budget | workers | core-s | wall, s | peak, GiB | digest |
|---|---|---|---|---|---|---|
| whole | none | 16 | 3,427 | 377 | 26.0 (24.2) | `5eadb9bc` |
| whole, **stopped by our time limit at 181 of 240 s** | 14 GiB | 4 | | over 875 | 21.9 (13.4) | none |
| seed 1, with `--fork-at 150s --snapshot 150s` | none | 16 | 3,239 | 355 | 26.1 (24.3) | `391cd546` |
| the same; it **began again** after 170 s | 14 GiB | 10 | 5,090 | 740 | 22.6 (14.2) | `391cd546` |
| seed 2, from the snapshot | none | 16 | 776 | 76 | 22.3 (20.5) | `4c0bee4b` |
| the same | 14 GiB | 4 | 1,103 | 289 | 18.6 (14.0) | `4c0bee4b` |

Every run that ended passed, and each forked seed had one digest under both budgets. The whole run has no second digest to compare. An earlier try of the last row was stopped by the time limit after 132 s.
A snapshot took 9.7 GiB of disk, 7 or 8 s to save, and 3 or 6 s to restore.

| | before | target | now | |
|---|---|---|---|---|
| CPU | 3,166 core-s, as `native` | 0.65 of that | 1.08, and 1.02 for the first forked seed | **missed:** twice the roofline of 1,680 |
| memory, with room | 45 GiB | 28 | 26.0 | met |
| wall time on 16 workers | | 400 s | 377 | met |
| one more forked seed | a whole run | 0.2 of 3,166 | 0.25 with room, and 0.35 in 14 GiB | **missed** |
| 4 cores in 14 GiB, CPU against room | no result | 1.25, with 3.3 cores busy | no result for a whole run. The forked seed took 1.42, with 3.8 busy | **not shown,** and that seed misses it |

- **The default still costs something.** The whole run translated 4.6 million blocks and metered 17 hosts alone, and its first 15 simulated seconds, in which relays make keys, took 94 s.
  An earlier build took [2,968 core-s](many-programs.md) with `native`, on a crowded machine. We took no profile, so we can't say how much of the difference is metering.
- **A run can still begin again for a key.** The fourth row did so at 43.7 simulated seconds, "because middle204 computed for so long, from 0.000000000s on, that its work had to be measured". The same seed with room didn't. We haven't found out why.
- **In 14 GiB pages come back about as fast as they leave.** The fourth row parked 20.7 million and took 16.9 million back. The last began with 4.6 million parked, parked 10.9 million and took 13.4 million back.

## Earlier figures

Each is one run, **on a shared machine with three to ten times more work than cores**, so a run got one or two cores and its wall time says little. The shim's profile was
8% stale. Memory is private pages, page tables, mappings and memory files, estimated from a sample of 150 to 300 processes. The store and the spilled files are under "disk".

| relays, clients | budget, MiB | workers | peak | disk | core-s | for each simulated s | wall, s |
|---|---|---|---|---|---|---|---|
| 90, 300, at `77cac5d` | none | 3 | 3,351 | | 319 | 1.33 | 135 |
| 90, 300, before the changes below | none | 3 | 3,513 | | 146 | 0.61 | 125 |
| 90, 300 | 1,197 | 2 | 1,326 | 470 | 211 | 0.88 | 264 |
| 300, 1,000 | none | 4 | 13,860 | | 628 | 2.6 | 486 |
| 300, 1,000 | 6,144 | 8 | 6,678 | 2,300 | 711 | 3.0 | 459 |
| its replay, with every process measured | 6,144 | 7 | 5,790 | | 698 | 2.9 | 412 |
| 900, 3,000, before the changes, **stopped at 137 s** | 24,576 | 8 | 24,505 | 5,100 | 2,182 | 16 | 954 |

Each size that finished had one digest under every budget and worker count. So did 18 relays and 30 clients under partitions, loss, crashes, restarts and pauses, on one worker with no budget and on six with 330 MiB.

The full size had its 3,904 real processes within 2 s. It was stopped for want of time and disk, when 2,424 clients had bootstrapped and none had begun its fetch.

## What took the memory

At the full size, the hosts' heaps and files had 8.7 of 23 GiB, page tables 0.7, mailboxes 0.5, and the engine and mappings 0.4 each. These are the core-seconds of 90 relays and 300 clients in 1,197 MiB:

| | core-s |
|---|---|
| before | 254 |
| Mailboxes give up the pages of their busiest turn (40 MiB to 11), and files get an eighth of their usual share once parking begins. These two were not timed apart | 235 |
| Parts are visited in the order in which they were last visited, and heaps like any other. Going by size, with heaps last, picked the clients that were just starting, and seldom came to a heap | 211 |

So 2.8 times less memory than `77cac5d` costs 45% more than room to spare, where 15% was wanted. At 1,300 hosts, 2.25 times less than with no budget costs 13%. A profile from before the changes was flat:
two thirds were Linux's faults, switches and `/proc` walks or the engine's own work, and compression was 5%.

*A wrong guess:* that inputs and mailboxes were the large memory files. Inputs take 46 to 60 MiB at any size.
