# Spilling files to a real disk

**The problem.** All that guests wrote lay in their hosts' `memfd`s, so eight nodes that wrote 200 MiB each ended a run that had 1 GiB. For the same reason a disk was fixed at
4 GiB, and a program that filled it was blamed.

## The options

Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| Make each memory file a real file | An extent has 64 GiB, and an ext4 file at most 256 of those. The filter lets no guest open a file. Each small run would pay for ext4, and without reflinks nothing is shared. |
| Keep all pages in a store by content | A mapping needs its pages in a row, and a real mapping for each page would soon pass `vm.max_map_count`. |
| Put a file on the disk when it is mapped | etcd maps its database at once, and would always pay. |
| **Stay in memory up to an allowance, and then spill** | |

## How it works

- **Unmapped files** go page by page to a `PageStore`, which is the code that parks guests' pages. The engine compares the bytes before it shares a page, and the shim checks the hash
  of each that it reads. A read brings nothing back, so a spill simply takes all of a host's files, and nobody tracks which are cold. The copy that a power cut goes back to shares its pages.
- **Mapped files** move to *windows* of the same real file, and each process maps them anew. They count with their whole size, since even a load from a hole of a `memfd` takes a page.
  Windows are not shared between hosts. A file with a private changed page or a breakpoint can't be mapped anew, and stays where it is.
- **The filter is as it was.** The shim opens the spill file before it installs the filter. So a guest that jumps into the shim could now write to that one nameless real file.
- **Who spills.** Only a host that runs can, so one that is over its equal share does when the run is over its allowance. Idle hosts can thus keep one more allowance.
- **A full real disk** fails the engine's write or the shim's, or raises a real `SIGBUS`, which is never a guest's own. All three end the attempt.

The default `disk_size` stays 4 GiB, since it also bounds what a runaway log takes of the real disk. A failure after that stops the run by name, and blames nobody.

## What it costs

Two hosts each write 320 MiB of random bytes, and read them back. These are seconds of CPU in three runs each, taken in turn on a busy machine. The digests are equal.

| | with room to spare | in a budget of 64 MiB |
|---|---|---|
| by `pwrite` | 1.1 to 1.4 | 2.9 to 3.2 |
| through a mapping | 3.0 to 3.1 | 5.3 to 6.2 |

So a page costs some 11 µs more. Each is compressed, written and read by itself, and to write them in batches is the next thing to try.
A run that spills nothing pays for one more nameless file, which the noise hides:

| CPU, s | before | after |
|---|---|---|
| `true` | 0.019 to 0.025 | 0.021 to 0.022 |
| the small Driftnet | 0.36 to 0.43 | 0.30 to 0.41 |
| etcd | 4.0 to 4.2 | 3.9 to 4.7 |
| PostgreSQL | 5.2 to 7.4 | 4.4 to 4.6 |

The later build had other changes too, so no gain here is spilling's.

**A wrong guess.** The store's index was to take 40 bytes a page. As hash tables it took some 110, because the engine's allocator keeps the tables that they outgrow, and ten times a budget of 64 MiB didn't fit. With B-trees it does.

## A kept file is stored once

Its bytes were events of the trace, and a file in `hosts/` as well. They are now the payload of a chunk, whose event has their hash, and the writer drops that payload once the folder has it.
A run that leaves 240 MiB takes 241 MiB for 481, and 0.9 s of CPU for 1.3 (one run each).

## Scattered stores into a mapped file

With more than 8,192 runs of dirty pages all became clean, again and again, so nearly every store faulted. From the third time on, a store now dirties the written pages near it, as a large folio does.
A million random stores into 256 MiB took 15.9 s of CPU, and take 2.2 to 2.4. At `b49ecbf` they took 0.5. Into 32 MiB they take 0.26 for 0.17.

The rest can't go. That build saw no store, and so [dated files wrongly](bugs/store-dated-late.md) and [left holes](bugs/zeros-stay-a-hole.md). To be right, the first store into each hole must be seen, which takes a signal and an `mprotect`.
Dirty bits would be cheaper, but only the engine may read `pagemap`, and they tell neither when a store came nor the same on each machine.
