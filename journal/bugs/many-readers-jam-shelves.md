# Hundreds of readers after an election jammed the shelves

**Found by** [the test on real machines](../proportion.md#what-went-wrong), where 446 `results` had no answer after ten minutes.

**How it showed again.** On one machine, with 100 shelves and 1,500 blobs, we killed the elected keeper and started 250 `results`. One alone took 0.7 s. They took 29 to 35 s, and opened 301,555 connections.

**Cause.** We had guessed that each reader asks every shelf when no keeper vouches within 3 s. That is so, but would be 25,000 connections. A reader asked for all copies of a blob at once, and dropped the slower request,
which closes its connection. So nearly every blob cost a new handshake. It also kept its looks in order, so a slow one held up the next 31, and it didn't ask the keepers again until it had seen every blob.

**Fix.** Each shelf has a queue of its own, which skips the blobs that another shelf has shown. No look is dropped before the end. Meanwhile the reader goes on asking the audit, and needs no look at a blob for which that vouches.

| readers | connections before | after | last answer before | after |
|---|---|---|---|---|
| 250 | 301,555 | 38,907 | 35 s | 20 s |
| 30, with 40% of their first packets to a shelf lost | 46,212 | 11,612 | 15 s | 8 s |

These are single runs, on 12 cores that the readers shared with all servers and with a promise check. The connections include those of the fleet's start.
The jam of ten minutes didn't come back on one machine, and the fix has not run on real ones. There each new connection went through a tunnel that is slow to reach a peer.

**Tests.** `sweep/src/tests/reach.rs`. Before, a reader dropped 1,500 of 3,000 requests, and made all of them though a keeper had vouched after the first hundred.
