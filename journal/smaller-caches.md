# Smaller code caches

**Problem.** 300 Node.js peers [took](many-programs.md#beside-shadow) 8.1 GiB and 301 core-seconds, and in Shadow 3.2 GiB and 318. The aims are Shadow's memory and half its CPU.
[Lean translations](lean-translations.md) had brought that to 6,536 MiB and 231 core-seconds, where this entry begins. **Both aims are still missed.**

The machine had a load of 200 to 300, so only memory and counts are firm. Memory is proportional set sizes, page tables and nameless files, as in `cargo xtask bench peers`.

## Where a peer's memory goes

| MiB for each of 300 peers | before | after |
|---|---|---|
| the cache: translated code | 3.2 | 3.2 |
| marks | 2.1 | 0.8 |
| exits | 1.9 | 1.2 |
| stubs | 1.4 | 0.8 |
| blocks | 2.0 | 1.7 |
| jump tables and buckets | 0.3 | 0.3 |
| the guest's own pages, and the shim's few | 7.9 | 7.7 |
| page tables | 0.7 | 0.6 |
| the kernel's heap and the host's files | 1.0 | 0.9 |
| its share of the engine and the inputs | 1.4 | 1.3 |
| **all 300, in MiB** | **6,536** | **5,586** |

The cache's rows before are one process's `smaps`. Those after are worked out from its 137,000 marks, 80,000 exits and 27,500 blocks, and the guest's row is what is left of the measured total.
A native `node` that only listens has 7.5 MiB of its own and 0.4 of page tables.

*Wrong guesses:* copies of patched or relocated pages, pages that V8 has given back, and buffers of the trace. None showed. The cache is the whole difference to Shadow, and two thirds of it only explained the code.

## What was changed

Each acts on a table of its own, so the rows above are each change's own gain.

| | bytes before | after | how |
|---|---|---|---|
| a mark | 16 | 4, and a share of 16 | two distances from an anchor that its neighbours share |
| an exit | 24 | 16 | its stub's address follows from its number |
| a stub | 16, or 27 for a call | 10.3 | twelve share a head, and the translator finishes a call that has left the cache |
| a block | 72 | 64 | the entry for calls and that for forward branches never occur together |

Old and new ran at once on one processor, three times, with the quick shim. All digests were the same, and so was that of the 300 peers.

| | caches before, MiB | after | core-seconds, after against before |
|---|---|---|---|
| five Node.js peers | 56.5, 56.7, 56.8 | 42.6, 42.6, 42.7 | 4.44, 4.73, 4.78 against 4.48, 4.63, 4.75 |
| `servers/java` | 17.5, 17.6, 20.1 | 13.1, 14.3, 15.0 | 7.34, 7.61, 7.92 against 7.50, 7.58, 7.87 |
| `servers/erlang` | 4.6 each time | 3.5 each time | 2.08, 2.22, 2.44 against 2.15, 2.18, 2.41 |

So a cache is a quarter smaller, and the CPU is as it was. A JVM or an Erlang node gains only 3% of its whole, since its heap is much larger.

## What failed

Most of a lean block is never run, so I expected shorter blocks to save much. They don't: the blocks that are added cost what the cold code did. To buy fewer blocks saves a little, and pays in faults.
These are single runs of five peers after the change, by the constants `MAX_LEAN_BRANCHES` and `BLOCKS_A_FAULT`.

| branches in a block | blocks that a fault pays for | caches, MiB | faults | blocks |
|---|---|---|---|---|
| **32** | **16** | 42.3 | 36,000 | 137,000 |
| 8 | 16 | 41.9 | 38,500 | 142,000 |
| 4 | 16 | 42.0 | 42,200 | 155,000 |
| 2 | 16 | 45.9 | 53,100 | 179,000 |
| 32 | 4 | 39.5 | 53,700 | 128,000 |
| 8 | 1 | 35.5 | 104,600 | 122,000 |
| 8, and a block that counts ends at its first branch | 16 | 45.9 | 38,400 | 170,000 |

## The distance to the roofline

**Memory.** With no cache at all the 300 would take about 3,200 MiB, which is Shadow's figure. So no cache that each process has for itself can meet the aim, and we are at 1.7 times that floor.

**CPU.** Of the samples of ten peers, 40% were in translated code, 16% in the guest's own, 16% in Linux, 21% in the shim and 7% in the engine. The aim needs 31% less, which is more than the whole shim.
The shim's two worst places are misses of the processor's cache: 2.6% of all in the walk through a page's blocks, and 2.2% in `Cache::find`.

What is left, none of it built:

- **Two blocks in five count,** most likely for the watches for a doubling, and take about 2.5 MiB. They come in some twenty bursts all through a peer's life, so to drop them after each would translate many again. To watch less would change which hosts are counted.
- **Stubs are now the same bytes in every process,** and one mapping could serve all: 0.8 MiB each. Snapshots and parking would have to know it.
- **Three blocks in four are of files.** Only [sharing those](lean-translations.md#not-built) comes near the aim.
