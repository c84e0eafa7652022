# Thousands of real programs

**The problem.** [The full Tor network](large-tor.md) took 3,166 core-seconds and 45 GiB, where its programs alone need 1,680 core-seconds. On 400 Tors we took 0.92 of Shadow's CPU and 1.55 times its memory.
The aims were 0.65 of that CPU, 28 GiB and 400 s on 16 workers, and half of Shadow's CPU with no more than its memory.

All figures here are from a virtual machine of 32 processors with **three to ten times more work than that**, and each is one run unless it says otherwise. So CPU times are high, wall times say little, and only memory is firm.
`cargo xtask bench tor-3900` measures the full size, and [a later run](large-tor.md) has a quiet machine's figures.

## The full network

Seed 41, with `execution: native`, room to spare, a release build and 10 workers. It passed, and nothing was parked.

| | before | now | aim |
|---|---|---|---|
| memory, GiB | 45 | **27.3**: 24.9 by the counters that gave 45, 1.9 of spill file, and about 0.4 of mirrors | 28, and then 22 |
| core-seconds | 3,166 | **2,968**, with the load between 150 and 400 | 2,050 |
| wall, s | 924 on 8 workers | 684, on about 4.3 processors' worth | 400 on 16 workers |

So the aim for memory is met, and the other two are not shown. The load inflates CPU time by an amount that we couldn't measure: a rough prototype with fewer of these changes took 2,392 core-seconds on a calmer day.
Of the memory, 18.6 GiB are private pages and 4.2 the hosts' heaps and files. One home for all hosts would save about 2 more, and trimmed mailboxes about 0.5.

## What was changed

| change | what it gained by itself |
|---|---|
| [equal pages and files, and heaps that shrink](equal-pages.md) | 5,918 MiB to 3,815 at 343 hosts, before the spill file |
| [reaping by id](bugs/exits-cost-more-with-more-hosts.md) | an exit beside 5,000 hosts costs under 1.3 times one alone. The search was 109 core-seconds at the full size |
| mirrors of the inputs, below | 8 to 10% of the wall time and 5% of the CPU, where hosts do little but start programs |
| a starting host runs alone and early, below | not measured: it needs idle processors |

**Mirrors.** Linux keeps all the mappings of a file in one tree, under one lock. All guests mapped their code from one file, and nearly every guest that we found asleep in Linux was waiting for that lock.
With 1,500 sleeping `curl`s and 16 hosts that start more, the tree and the spinning took 5% of all CPU.

| option | why not |
|---|---|
| fewer mappings | a linker makes them, and a guest can see their protections |
| deal the inputs out over several files | it takes no memory, but every process maps the C library, and snapshots and `perf` know one file |
| a copy for each worker | hosts move between workers, and a run that reads 10 GiB of data would have it 16 times |
| **a copy of the first 256 MiB for each 480 hosts,** at most one a worker and eight in all | chosen. Offsets stay as they are, so nothing but the shim's `mmap` knows. Tor's copies take 60 MiB each |

| those hosts on 8 workers, in turn, with an unoptimised engine | wall, s | core-s |
|---|---|---|
| one file | 36.7, 16.7, 15.6 | 53.4, 52.1, 48.5 |
| three | 14.0, 15.0, 14.3 | 48.8, 50.9, 46.7 |

The 36.7 may be the machine's load. Merged pages hang in the spill file's tree, which has no mirrors. Only long-lived processes have them.

**Starting hosts.** No host can pass a turn that is running by more than a path's latency, so starts overlap only within some 55 ms. But a host whose last turn was cheap ran as late as it could, in a batch, which left 20 ms.
To make every host runnable a whole round trip early had been tried: the relays' start took 86 s for 108, but the clients' 243 for 212, and all hosts take more turns. Now only a host's first turn is treated so, and, if starts are slow, the others
of its first two seconds. Tor's clients start 60 times a simulated second, so at best about four overlap, and a model gives 411 s for the whole on 16 workers. [A bet](early-starts.md) can't go further, since their script fetches something first.

## Tor at a third of the size

300 relays and 1,000 clients, with `execution: native` and room to spare, took **8,089 MiB** for 13,860. Of that, 561 MiB are the spill file, which Linux can evict.

| MiB at 185 s | resident | distinct |
|---|---|---|
| guests' heaps | 3,656 | 3,473 |
| `.data` and relocations | 674 | 616 |
| the kernel's heaps | 885 | 808 |
| hosts' files | 198 | 153 |
| code caches | 183 | 103 |

So little that is equal is left. The relocations differ only by their [homes](homes.md), and the kernel's heaps still have 0.7 MiB for each host.

It took 730 core-seconds, which is no less than the 628 and 716 of earlier builds on a calmer machine. Of the samples, 70% were in the programs, 17% in Linux, 10% in the shim and the kernel, and 3% in the engine.
That is 1.43 times the roofline, and the aim is 1.2. Nothing stands out: wake-ups and switches are 5%, page faults 3%, and hashing pages under 1%.

## Beside Shadow

Shadow 70d5bbcfd as released, with no worker spinning and no trace, and a release of Tidelock, each on 4 workers. One file serves both: a graph of 46 nodes with paths of 10 to 100 ms.
Shadow can't run the example's shell scripts, so these Tors have their authorities' keys made beforehand, and each of 307 clients fetches 289 kB. The peers are `bench/peers`.
Memory is proportional set sizes and page tables. Ours has the hosts' files and the spill file too, while Shadow's files are on the disk and not counted.

| | Shadow: core-s | MiB | finished | Tidelock: core-s | MiB | finished |
|---|---|---|---|---|---|---|
| 400 Tors, here `native` | 333 | 2,273 | 307 | 160 | 2,223 | 307 |
| 300 peers in Go | 200 | 2,012 | 294 | 41 | 2,042 | 300 |
| in Python | over 253: stopped at 67 of 90 s | 3,584 | 83 | 96 | 2,796 | 300 |
| in Node.js | 318 | 3,270 | 298 | 301 | 8,307 | 300 |

Shadow's runs met the heavier load, which favours us. We didn't find out why a few of its peers hadn't finished by the stop time.

**Node.js is the worst, and is not mended.** Each process translates the same code of V8 into a cache of its own, 10 MiB beside 6 of heap, and that took 40% of the CPU of a short run.
The caches can't be merged: 958 of their 984 MiB are distinct, since each process translates in its own order. The cure is to share translations of a file's code between processes.
[A later entry](smaller-caches.md) has them at 5.5 GiB.
