# A ledger of ten million traces

**The problem.** A fleet could hold the traces of the 100,000-seed job three times. From 400,000 blobs on, the elected keeper [lost its seat](bugs/many-traces-unseat-keepers.md) with no fault.
The aim is 10 million traces and 100,000 stores, with a keeper that fits in 2 GiB and starts in 30 s.

Two rules came out of it: **work follows changes, and not the ledger's size,** and **nothing that scans can delay an election.**

## What grew with the ledger

| what | before | now |
|---|---|---|
| The duties' threads | the two that also answered etcd and the other keepers | two for each duty, with connections of their own (`keeper/apart.rs`) |
| The audit's search for work | every blob, five times a second | the blobs that a fact, a look or the rotation has touched. All, only when a shelf has changed |
| The audit's memory | all facts of all stores, 1.2 kB a blob | those of the stores that it is working on; a summary of each other; 10 bytes a copy (`audit/sweeps.rs`) |
| Checking sizes after an election | a request for each copy | one for each 1,000, or a bucket's listings (`audit/screening.rs`) |
| Watching stores | the audit and the dispatcher each had a waiting read for each store, and every commit woke them all | the index says which stores have changed, and one reader follows the *outline*: all facts but those that an ordinary run leaves |
| The dispatcher after an election | read all facts of all stores, and held for a minute each that ever had an order standing or a copy lost | reads only those, two at a time, the latest first, and drops at once one that lacks nothing |
| The census of inputs | all facts of all stores, and two rounds a store for each status | the outline |
| The keeper's index | 80 bytes a fact, in one table that stopped all rounds while it grew | 28 bytes, in 1,024 tables (`keeper/index.rs`) |
| The first commit after a start | read the whole journal again, inside a round | that is done during the start, which also decodes on four threads |

## The audit's memory

| option | at 10 million traces | |
|---|---|---|
| Keep all, and add a queue of changed blobs | 12 GB | It would have ended the elections, and no more |
| Keep all, packed: a hash, two ids, two times | about 1 GB by a count of its fields, beside 1.1 GB of index | It still grows with the ledger, and the rules would need a second form of a blob |
| An index on disk | little | Another file that a backup, a power cut or rot can spoil. The journal already is one, by store |
| **A summary of each store, and read a store again when it is needed** | 0.2 GB, and the open stores | Chosen. The rules in `audit/steps.rs` are as they were |

A summary is the store's share of the status. It holds as long as no shelf has started, fallen silent, been shaken or retired, and no reading has been demanded. After any of those it is *in doubt*:
the status doesn't count its copies, and the fleet isn't whole, until the store has been opened again. Opening keeps what was seen on the other shelves, as the oldest time of any copy.
Counting blobs by their pairs of shelves would keep the status exact without opening anything, but 48 shelves have 1,128 pairs, which is more than most stores have blobs.

The 10 bytes say which store names each copy. Without them a worker could name another store's copy as its own, report it lost, and have the audit delete it.

Two mistakes were found by reading the first version. A store that had to make way during `fleet audit` counted as read. And a shelf was shaken as of the start of the look that missed a copy, so a store that closed during that look kept its findings.

## Figures

The ledgers were forged: stores of 100,000 runs, each run with a blob of 16 bytes on two shelves. All ran once, on eight cores of an AMD guest whose load was 70 to 280.
*Before* is the release build of `2d8b3755`. *After* is the quick build (`opt-level = 1`), which is slower than a release; no release was measured.

| a million traces, one keeper | before | after |
|---|---|---|
| opening the journal of 461 MiB | 6.8 s, 366 MiB | 5.5 s, 181 MiB |
| further elections | 3 in under 3 min | none |
| the elected keeper's most memory | 2,882 MiB | 737 MiB, with a B-tree for the copies' owners |
| whole after the start | never | 82 s |
| `fleet status` | fails after 12 s | 1.0 s once whole, and 5 s until then |
| processors, with nothing to do | 1.3 | 0.05 |

| after only | |
|---|---|
| three keepers at 0.1, 0.4, 1 and 2.5 million traces | no further election. At the last, 858 MiB for the elected one, and 395 for another |
| 400 real stores | 176 MiB for the elected keeper and 74 for another. It was 717 |
| 10 million traces in 100 stores, one keeper, with its shelves down | The journal of 4,615 MiB opened in **101 s** (131 s of CPU), into 1,342 MiB. In the next 4 min there was no further election, the audit read 32 stores, and the keeper reached 1,813 MiB |

## What is left

- **The start misses its 30 s** in that build. It decodes every fact, and reads the journal twice at once. To decode only the start of a routine fact is the next step, and a compacted journal the real one.
- The other 68 stores would add about 130 MiB, by the count of their copies. That is close to 2 GiB, of which the index is two thirds.
- Each election, and each restart of a shelf, has every store read again: about 7 s for each 100,000 traces in that build. The fleet serves meanwhile, but isn't whole.
- One store is in memory whole, in the audit and in the dispatcher. So it is the largest store that bounds their memory.
- 100,000 stores were not tried. Each status still lists every input on every keeper, and a client still reads the whole catalog.
