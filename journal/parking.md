# Parking pages

**The problem.** A real Tor relay or Python peer takes 11 to 20 MiB, most of which it wrote while starting and never reads again. A run that came near
`memory_budget` or the machine's limit could only give up. Sixteen nodes that each compute one table of 128 MiB didn't fit in 1 GiB.

[A later entry](parking-between-turns.md) has the workers make the visits, with no hold.

## How a page is taken away

The costs are those of an earlier prototype.

| way | cost | why not |
|---|---|---|
| swap, or KSM | | both need root |
| mapping a pool's file over the page | 10 µs to map, 6 to write to | `MADV_DONTNEED` and `mremap` then show the pool's bytes |
| `userfaultfd` | 2 µs away, 6.6 back | it would need `ioctl` in the filter, and containers forbid it |
| `MADV_GUARD_INSTALL` | 2 µs away, 6.1 back; Tor took 217 core-s | Linux 6.1 lacks it, and it would widen the filter |
| **`PROT_NONE` and `MADV_DONTNEED`** | 10.5 µs back; Tor took 226 core-s | |

The last needs no new rule in the filter, since the store is open only for reading. Its price is real mappings. Parking takes at most half of
`vm.max_map_count`. With none to spare, a fault shortens its run from the nearer end. If a guest's own call gets `ENOMEM`, all pages come back.

## Decisions

- **A visit is a signal, and no part of a turn.** The prototype looked at the end of a turn. But a sleeping host has no turns, and a lone host's turn is the whole run.
  Guests that run meanwhile wait at their next tick, fault or mapping.
- **Parking lies beneath every real call.** The prototype had a hook in each caller. With one layer, the code cache and a pack's heap are parked with no code
  of their own, and new code can't forget it.
- **Pages are tried, not watched.** Hashing shows only stores, and needs two visits. So all that was never parked is parked, and a page that
  returns is expected to stay away for as long as it did last time.
- **Processes count themselves as holders of a list,** when they fork and exit. Marking from a list of process ids would race with forks.
- **The store is by content, with counts, and a slot never moves.** A snapshot can hold a process's pages by keeping their keys.
- **A census reads counters,** and only of processes that have run. It reads `smaps_rollup` only once their sum is near a limit.

## Figures

These are with one worker, a quick build of the shim, and a machine with three times more work than cores, so CPU times vary by a fifth. Memory is private pages,
page tables, mappings and memory files. It leaves out the store, which Linux can evict. Each scenario had one digest in all its runs.

| | budget, MiB | peak | store | core-s | of which the engine's watching and parking |
|---|---|---|---|---|---|
| 60 Python peers (754 MiB at `77cac5d`) | none | 755 to 765 | | 19.9, 18.1, 19.0 | 0.08 to 0.15 |
| | 1,500 | 757 | | 15.4 | 0.13 |
| | 419 | 395 to 401 | 125 | 29.9, 19.4, 23.2 | 2.5 to 3.2 |
| 30 Tor relays and 100 clients (1,811 MiB at `77cac5d`) | none | 2,058 | | 102 | 0.5 |
| | 905 | 852 | 273 | 129 | 12 |
| | 646 | 648 | 363 | 208 | 53 |

Tor was run once at each size. At 646 MiB only 270 are left for the guests' pages: memory files take 235, the engine 78, and page tables and mappings 62.
[Larger networks](large-tor.md) later cut that. The gains of compression, sharing, reading ahead and parking heaps were not measured one by one.

## What failed

- **The engine's own lists.** mimalloc keeps what is freed, in huge pages, and the engine grew from 80 to 195 MiB under Tor. It now gives memory back during a hold.
  With that and a fix to the count of mappings, what a run of one 1 GiB table took beside the table fell from 145 MiB to 68.
- **Giving up after three failures to make room** ended runs that would have fitted, since guests grew in between. Now it is decided while they are held.
- **Counting every return as thrashing** ended a program that read its table once. Only a page's third return counts, and the guests time what it costs them.
- **Charging a mapping for each end of a run** left a process that had none to spare unable to park anything.
- **Blocking all signals in a visit** killed a process that copied a page of the heap which another had brought back.
