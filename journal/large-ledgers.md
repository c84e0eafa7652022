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

## Figures of those changes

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

## A second pass: the start, the catalog and the inputs

| what | before | now |
|---|---|---|
| A keeper's start | read the journal twice, and decoded every fact | reads it once, in a pipeline. Of a routine fact it decodes only the sweep and the kind. Four threads fill the tables, and 32 sync the inputs |
| A client's catalog | all stores, with each definition for its receipts | three *excerpts*: by name, by sweep, and of the fleet. The keeper indexes each |
| The dispatcher's memory | an agenda for every store, with a whole B-tree node of orders | only for a store that is awake or has a standing order |
| The census | a set of hashes for each store, and all orders | 4 bytes for each input that a store names |
| Inputs in a status | each keeper listed its folder, and sent the list | a folder is listed only if it has changed, and a list is sent only if its digest differs |
| Repair and audit | every byte passed through the elected keeper, twice | shelves hash their own copies, and fetch from each other. The keeper gets a byte for each 256 KiB |
| A keeper's allocator | huge pages, and no free page ever went back | small pages, which go back after a second |

The journal now also [shrinks](deleting-stores.md). A shelf may read another's copy only once a keeper has lent it that. A signed token would save that request, but needs a key that shelves don't have.

## Figures

`cargo xtask bench ledger` forges the ledger and measures it. These are of a release build, with one keeper, on eight shared cores of an AMD guest whose load was 60 to 360. Each ran once unless it says otherwise, and `2d8b3755` was not run beside it.
There was no room for the row at its full size, so the last column has the whole journal and **no shelves**.

| stores; traces | 10,000; 1 million | 100,000; 300,000 | 100,000; 10 million | target |
|---|---|---|---|---|
| the journal | 0.5 GB | 2.1 million facts | 5.1 GB, 41 million facts | |
| from the start to the election | 3.9 s | 8.5 s | 29.8, 26.5, 16.5 and 25.2 s | 30 s |
| further elections | none | none | none | none |
| until the fleet is whole | 76 s | 116 s | | |
| `fleet status` | 0.2 s | 1.4, 0.8 and 0.8 s | | 1 s |
| a new machine's `results` | 0.2 s | 0.4, 0.2 and 0.2 s | | 1 s |
| a new worker's first result | 0.35 s | 1.4 s | | 1 s |
| `fleet stores` | | 1.8 and 1.6 s | 0.7 s | |
| 200 tiny seeds, against a new fleet | 1.4 times as long | 2.35 times, beside a build that began meanwhile | | the same |
| the elected keeper's most memory, with the allocator as it was | 0.67 GiB | 0.62 GiB | 2.31 GiB after 4 min | 2 GiB |

The allocator's two settings were tried on that same binary and journal, from outside:

| the most memory, two minutes after the start | |
|---|---|
| as it was | 2.21 GiB |
| free pages go back | 2.09 GiB |
| and pages are small | 1.76 GiB, and in another run 1.82 after six minutes |

The wrong guess was that the audit's open stores were the excess. Nearly all of the keeper was in huge pages, which threads had touched once.

## A third pass: elections, restarts and one seed

**An election** gave the audit to a keeper that knew nothing.

| option | |
|---|---|
| The keepers pass summaries on | The claims, 10 bytes a copy, would have to go too, with a format and a rule for stale ones |
| The index keeps each store's summary as facts come | Only for a store that has never lost a copy. After one replaced shelf that is none |
| **Every keeper runs the audit, and only the elected one mends** | Chosen. Its findings are its own, so no message is new. A store that needs a step is marked, and read again at the election |

That costs each keeper the elected one's memory, and the shelves three times the size checks. A keeper that stands by reads news only every 5 s.

**A shelf's restart** had every store read again, on all shelves. Now the shelf lists its readable copies, the claims say whose each is, and a summary has a sum for each shelf. Only a store whose sum differs is read (`audit/confirming.rs`).
While a shelf is only silent, nothing is read, since nothing could be done. The model test of summaries found one hole at once: a retired shelf that comes back with a lost copy. That still has all stores read.

**A `fetch`** read all of its store's facts, and kept receipts for them. The index now has a key of two bytes for each fact: its seed, its blob or its copy. One request follows those from the seed to all that it needs.
A cache of the stores that were lately asked for would have cost no memory, but the first `fetch` would still have read the store. A store with a large fact is read whole, as is a folder, and a store when the run has expired.

These are single runs of a release build, at a load of 200 to 260, with three keepers, two shelves, and 409,000 forged traces in 3,004 stores. The run of the earlier build beside it didn't start in time, at a load of over 500.

| until the fleet is whole | seconds | core-s of all keepers | of the shelves |
|---|---|---|---|
| all servers start, and each keeper reads every store | 74 | 98.7 | 52.9 |
| a shelf restarts | 29 | 16.5 | 26.4 |
| the elected keeper is killed, until every copy counts | 7.5, with the lease's 4 | 0.8 | |

One keeper's share of the first row, about 33 core-s, is what an election or a restart used to cost. The keepers took 444, 326 and 314 MiB. A new machine's `fetch` from a store of 100,000 runs took 0.13 to 0.30 s, and 0.03 core-s, three times.

## What is left

- A restart still costs the shelf a look at each of its copies for each keeper. One listing could serve them all. A keeper's own start reads every store, and so does a new cluster.
- After an election the dispatcher still reads each store that has ever lost a copy, two at a time, and the shelves are listed for strays. Neither holds up the status.
- No run at the full size lasted until the audit had read every store, which adds 20 bytes for each trace that is left.
- Whether a sweep is as quick in an old fleet is not shown. Both figures above are single runs of a few seconds on a crowded machine, while the audit listed the shelves.
- How repair grows with the shelves was not measured, since all of them share one disk here.
- One store is in memory whole, in the audit and in the dispatcher. So it is the largest store that bounds their memory.
