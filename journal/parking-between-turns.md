# Sweeping a large network on a small machine

**The problem.** `examples/tor/resize 900 3000` took 45 GiB. In 14 GiB it crawled, and was stopped at 140 simulated seconds after 3,013 core-s. Its snapshot passed the cache's constant 8 GiB, which showed only after 105 core-s
of saving. So no seed could share the start, which is three quarters of a run, and a dispatcher gave no such run to a small worker anyway.

Unless a table says otherwise, each figure is from one run of an unguided shim, on a machine with two to three times more work than cores. Its CPU times vary by a fifth, and its wall times say little. The counts are steadier.

## The crawl

This is `2d8b375` with 300 relays and 1,000 clients in 4,400 MiB, on 4 workers. It took 1,315 core-s. During the fetches its cores were idle for 39% of the time, and `perf` had the rest as follows.

| | of the run's own samples |
|---|---|
| the programs, and the shim | 39% |
| Linux, for the guests, with the signals, `mprotect`, faults and `pread` of parking | 31% |
| the parking threads: LZ4, the store's index, `pagemap` and writes | 19% |
| the guard's thread: its share of the visits, the census and choosing | 9% |

No function had a twentieth. A page that leaves and comes back costs about 20 µs, so the crawl was in how many pages did, and in holding every guest meanwhile.

## Who parks

| option | why, or why not |
|---|---|
| All guests are held, and threads make the visits | It was so. The census and the choice of pages are serial, and each hold freed a sixteenth of the budget, which was then unused. It remains for a run that outgrows the workers |
| Threads of their own, with no hold | Not built. A guest is pinned to a worker's processor, and Linux doesn't preempt for it, so it would wait for a time slice at each of a visit's exchanges |
| **The workers, between turns** | Chosen. A worker lends the guest its own processor for the visit. An idle worker makes visits until it is needed, and a busy one makes one before each batch if none is idle |

The guard plans a round at each census, and starts so far below the limit that the run's growth until the next census fits. A lone host's turn may be the whole run, which is why the hold stays.

## Which pages

| change | 90 relays and 300 clients in 1,100 MiB: pages parked | came back | visits |
|---|---|---|---|
| The workers park. Growth counts as a gain only as far as it can't be pages that have just come back, and a process that is still starting is spared | 1,455,000 | 1,092,000 | 8,400 |
| A goal that is nearly met begins no round with warmer pages, and the rounds' stays halve where they fell to a quarter | 1,358,000 | 984,000 | 9,200 |
| A page gets the benefit of the doubt a quarter as fast after each return, where it was half | 1,309,000 | 930,000 | 11,600 |
| Its expected stay is the mean of its last four, where it was the last | 1,240,000 | 854,000 | 9,100 |

The first row ran on four workers and the others on three. The parts of the first were not measured apart, and the old build has no such counts.

*A wrong guess:* that ending the holds would end the crawl. With only the first row, a third of the network in 4,400 MiB still spent an estimated three fifths of its CPU on parking during the fetches, and was stopped.
Its code caches still took a sixth of its memory then. The working set has to fit, and no order of visits helps if it doesn't.

With all four rows and small code caches, that third took 926 core-s in 4,700 MiB against 707 in 11 GiB, with one digest. It parked 3.27 million pages, of which 1.82 million came back, and its guests were held for 4 s of 784.

**Equal pages** were already kept once, by comparing bytes on each hit. That is a read of the disk just when memory is short, so the store now trusts 96 bits of the hash, as snapshots trust 128.
A page that leaves again unchanged keeps its slot, without a look at the index. That index had 2.5% of the samples; the gain was not timed.

## A dictionary

These are 9,900 distinct pages of relays at about 50 s, with dictionaries made from 9,900 others, in slots of 128 bytes.

| | size | compress, µs | expand, µs |
|---|---|---|---|
| **LZ4** | 0.48 | 6.1 | 2.1 |
| LZ4 with a trained dictionary of 64 KiB | 0.44 | 8.4 | 2.0 |
| Zstandard 1 | 0.37 | 16.5 | 6.0 |
| Zstandard 1 with that dictionary | 0.35 | 14.7 | 5.2 |
| Zstandard 1 with 8 MiB of other pages | 0.38 | 20.5 | 6.6 |
| Zstandard 3 with those | 0.30 | 26.0 | 7.1 |

None was taken. The best saves 38% of a file that is outside the budget, doubles what a page's round trip costs, and needs a Zstandard decoder in the shim. It could pay where the disk is slow, which was not measured.

## Snapshots

**Restored as parked pages.** A list's entry now says which file has its slot, and guests open the snapshot's largest file for reading. The engine writes the list in place of the pages.

| question | choice |
|---|---|
| Copy the compressed pages into the run's store, so that guests need no descriptor of the cache? | No: each seed would write gigabytes that it mostly never reads. The descriptor is read-only |
| Check the file first? | No: each entry has its page's 64-bit hash, where it had 16 bits. Damage that a fault meets removes the snapshot, and the run begins again |
| All files of a chain? | Only the largest. The others' pages are copied as before |
| Every page? | Not in a snapshot under 64 MiB, a process under 64 pages or a mapping under 4. A fault costs twice what a copy does, so this gains CPU only if under half are touched. It is there for memory. The three limits are not tuned |

Each mapping gets one page copied first, because Linux [never joins](first-stores.md) pieces of a mapping that had no page when it was split.
*What went wrong:* a restored child dropped the list that it had inherited, and with it the decoder's tables, if those had been parked. `--disturb` found that at once.

**The limit.** A larger constant would let stale small snapshots fill the disk, so files that pass the old limit by themselves are counted apart: three at most, in half of the disk's room.

**The room** can't be judged from a sample, since a sample doesn't show which pages are equal: a half of Tor's are, and nearly all of replicas' tables. So hosts are saved in a spread order, and after each thirty-second the rest is
expected to cost what the latest half did. A snapshot that can't fit costs a sixteenth of its saving.

**What a seed costs.** The third was forked at 150 s, in 4,700 MiB on 4 workers, before [equal pages were merged](equal-pages.md). The twentieth came later, and is a sweep of three seeds with 700 MiB each.

| | core-s of the first seed | of one more | the snapshot | saving, restoring |
|---|---|---|---|---|
| 300 relays, 1,000 clients | 950 | 309 | 9.0 GiB of pages in 2.5 | 26 s, 2.1 s |
| 45 relays, 150 clients | 148 | 40 and 39 | 0.26 GiB | |

So a seed of the third cost 0.44 of a whole run with room, where 0.3 was wanted. It began with 2.18 million pages parked, took 1.39 million back, and parked 0.8 million again. In the same load, the run with room
was not timed from 150 s on; on a quieter machine that part was 0.26 of it, which is the floor. A seed with room to spare was not measured.

## Admission

- A dispatcher refuses a worker only if it has less than a third of a run's memory. The figures above are at 0.31 and 0.42, and a worker on which a run doesn't fit says so and leaves it to others.
- The first run of a fork gets all the workers that it can use. Before, four runs got one each, three of them waited for the first one's snapshot, and that one began again on four once it had outgrown half the memory.

## What is left

- **The full network in 14 GiB** has been run [only as a fork](large-tor.md), and never in 12. `cargo xtask bench parked-tor-full` does the rest. The third's 1.31 misses the target of 1.25, by less than the load can explain.
- With the default `execution`, on a busy machine, relays are metered while they make keys, and then keep about 12 MiB of code cache each. At a third that was 3.8 GiB to park, and made the snapshot 4.2 GiB. The figures above for a third are with `native`.
- The store and the snapshot were in the page cache in all these runs. Under a real limit some of the pages that come back are reads of the disk, which was not measured.
- A snapshot doesn't keep what parking has learnt of its pages, and a restored run copies the hosts' files and the spill file whole.
- `MADV_GUARD_INSTALL` would save the real mappings, which are a twentieth of the budget, and [two fifths of a fault](parking.md#how-a-page-is-taken-away). It needs Linux 6.15, so both ways would stay.
