# The world as one table

**The problem.** Every host needs every other's address, name and latency, and must know of each network fault at the instant
it begins. A copy in each of 30,000 hosts is out of the question, and messages about faults would make windows observable.

**Chosen.** One read-only table, mapped into every guest, in which all faults are already drawn. Each host has a timeline of
its link's conditions, so a look-up is a binary search however many faults there are. A partition is a bit in two masks, and
a path is cut if the sender's mask meets the receiver's: no list of pairs. The price is a limit of 32 partitions at once.

**Figures**, on a machine that was busy with other work:

| scenario | load | resolve a seed | table |
|---|---|---|---|
| 30,000 hosts by `count` | 23 ms | 69 ms | 6.7 MB |
| 30,000 hosts written out, 240,000 lines | 0.6 s | 64 ms | 6.9 MB |
| 3,000 hosts on a complete graph of 1,000 nodes, direct edges | 0.5 s | 12 ms | 12.7 MB |
| the same with shortest paths | 5.7 s | 10 ms | 12.7 MB |

Routes don't depend on the seed, so they are found once, at load. We guessed that compounding the loss on every edge was what
made the last row slow. Skipping it gave 5.4 s, so it was not; the row still relaxes a billion edges.

Finding a host by address began as a guess from consecutive addresses, backed by a binary search. The guess failed for any
group with its own `ip_addr`, Driftnet's relays among them, so one hash table replaced both.
