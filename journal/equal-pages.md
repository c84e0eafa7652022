# Keeping equal pages once

**The problem.** 3,900 real Tors took 45 GiB with room to spare, and a census of every resident page found only 24 distinct. Parking would have kept equal pages once, but begins only when memory is short, and then costs a fault for each touch.

| MiB at 153 s | resident | distinct |
|---|---|---|
| guests' heaps | 21,953 | 13,629 |
| their `.data` and relocations | 2,617 | 750 |
| the simulated kernel's heaps | 6,664 | 4,179 |
| hosts' files | 3,488 | 1,004 |

*A wrong guess:* that the equal pages of heaps would be scattered, and that only relocations were worth sharing. A second census kept each page's address. Most equal pages lie in the directory caches' heaps, in runs of hundreds.

## The options

| option | |
|---|---|
| Linux's KSM | It needs root to be switched on, and scans at its own pace. Not tried. |
| Map relocated pages from a pool when the linker protects them | At most 2.5 GiB, and only with one home for all hosts. Not built: the last option does it too. |
| One home for hosts that can't be packed | Addresses are in the trace, so it changes digests, and only a run can tell which hosts can be packed. Not done. `home: 0` on each host still gives it. |
| **Each process hashes its own pages, and maps equal runs privately from one file** | It knows no program, and a store needs no help: Linux copies the page. |

The file is a window of the [spill file](spilling.md), so snapshots and parking knew such mappings already. The engine only matches hashes, and the process compares bytes.
A run is stored when a second host shows it, so what is unique is never written. One thing had to be taught: `MADV_DONTNEED` on such a range would bring the file's bytes back, so the kernel maps zeros there instead (`kernel/src/memory/merged.rs`).

**The shortest run.** Each run splits a real mapping, which forks and exits pay for. These come from replaying a census through the rule, less what the file then holds:

| shortest run, pages | 1 | 2 | **4** | 8 | 16 |
|---|---|---|---|---|---|
| 362 Tors with one home, 3,747 MiB: saved | 1,616 | 1,579 | **1,516** | 1,489 | 1,387 |
| runs in each | 66 | 45 | **23** | 17 | 11 |
| 100 Python peers, 1,037 MiB: saved | 489 | 402 | **280** | 162 | 83 |
| runs in each | 420 | 252 | **124** | 46 | 11 |

We began with 8, which suits Tor, and Python moved it to 4. To map a whole span and copy the few odd pages back into it would get Python the rest with one mapping. That is the next thing to try.

**When.** A process looks at its pages at most every 4 simulated seconds, and only once it has worked for fifty times what its last look took. A page that has been merged and then stored into is not looked at again.

## Heaps and files

The kernel's heap never gave a page back, and each host kept 1 MiB of spare buffers for TCP. Now a host frees those, and if its heap has shrunk, takes each gap from the allocator, punches it out of the memory file, and frees it.
To punch at each `free` would have cost a call and a fault for every large buffer. [The line reader](bugs/deleted-files-stayed-in-memory.md) was the larger part.

A file that hasn't been written for 4 s shows the engine the hash of its middle page, and is spilled if another host has shown the same. To spill every cold file would make a database's unique ones pay 11 µs a page for nothing.

## What each gains

240 relays and 100 clients with one home, in MiB at 170 s, with runs of 8. The changes act on different kinds of page, so one census tells them apart. The digest is the same.

| | before | after |
|---|---|---|
| guests' heaps: merging | 3,509 | 1,871 |
| `.data` and relocations: merging | 229 | 68 |
| the kernel's heaps: the line reader, spare buffers and gaps | 589 | 251 |
| hosts' files: spilling | 168 | 106 |

The distinct pages of the first two rows were 1,800, and the spill file comes on top. [The large network](large-tor.md) has the totals.
