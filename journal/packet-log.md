# A log of packets, and packs that move

**The problem.** Routing and scheduling were 12% of a steady second of the full Driftnet: 540 ns a packet, against an estimated floor of 120.
A quarter of the worker's profile was heaps and buffers. And a packed run sped up 3.7 times on six workers, where an unpacked one reached 5.6.

Figures are seconds for a simulated second, by variants that took turns between marks on an AMD EPYC with a load of 40 to 120 for 32
processors. Most are one round, and differences under 4% are noise.

## The log

A worker appends packets to a log of its own, and a host has an unsorted list of where its packets lie.

| choice | why | the other option |
|---|---|---|
| a segment is free once the LBTS has passed its packets | delivery writes nothing shared | a count in each segment is an atomic write for each packet, on a line that all workers share |
| segments of 32 KiB | one slow packet keeps a whole segment | the prototype's 256 KiB |
| a long list with little due moves to a heap, and what overflows an inbox stays sorted | the prototype scanned everything at each turn, which is quadratic for a long, fat link | always a heap, as before |
| two copies stay: outbox to log, and log to inbox | a log that guests map would let one host's wild store reach another's packets | |

| by itself | the engine before | after | the whole run |
|---|---|---|---|
| full | 0.276 | 0.263 | 1.00 |
| 5 ms, packed, with the transcript's buffer prefetched | 0.520 | 0.464 | 0.985 |
| `bench/bulk.yaml`, all CPU, three rounds | 3.27, 3.53, 3.33 | 2.95, 3.34, 2.96 | 0.89 to 0.95 |

*A wrong guess:* that the heap's share would vanish with it. Much of it was cache misses, which moved to the next instruction that needs the line. What is
left of routing waits at prefetches of packets and mailboxes, and at the lock of each destination's queue. We are still some four times above the floor.

## Batches

| CPU, against batches of 1.5 ms from all packs | packed, 5 ms | packed, full | unpacked, 5 ms |
|---|---|---|---|
| a batch comes from one pack, which adds 2% of wake-ups | 0.93, 0.93 | 0.99 | |
| batches of 4 ms | 0.93, 0.92 | 0.96 | 1.02 |
| both, which we keep | 0.93 | | |

The two gains don't add up, since each spares the same switches. `06502986` has switches for them. With the log, the full Driftnet costs 0.92 packed and 0.99
unpacked, and its engine 0.83 and 0.85. An unpacked wake-up is mostly Linux's scheduler, on cold structures of its own, and we found nothing to take from it.

## Packs that move

Each pack has a run queue, and a worker takes the free one that is most urgent. Wall time on six workers, against packs that stay with one worker:

| packs for each worker | 1 | 2 | **3** | 5 |
|---|---|---|---|---|
| 5 ms | 0.84 | 0.83 | 0.78 | 0.82 |
| full | | 0.84 | 0.86 | 0.89 |

## Confirmation

Transcripts are written in aligned pieces, which took the engine from 0.456 to 0.435 on the full Driftnet. A host that runs alone no longer fills its outbox; that
was not timed by itself. For three simulated seconds at 5 ms, the second run was 8 s of 23: two fifths Linux, mostly starting and ending
processes, a third the simulated kernel, and a tenth each the programs and the engine. So little of it can be won in the engine.

## The spool

A host that is alone in its batch sets the pace, so its worker leaves hashing and compressing to an idle one. For one host that writes 400 MB of output,
wall time as a share of CPU went from 1.09, 1.27 and 1.16 to 1.01, 0.87 and 0.98. A Driftnet of four busy relays took 1.06 and 1.11 times as long, and Redis
was lost in the noise. So the gain is unproved for a network, and should be timed on a quiet machine. Routing stays with the host's worker, because the LBTS waits for it wherever it is done.
