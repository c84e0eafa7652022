# Links that fill, and are shared

**The problem.** One flow must fill 90% of its link, and flows must share one, while a packet's times on a link are fixed
the moment it is queued. That is what keeps the bandwidth promise simple, and it rules out any queue that reorders its
packets or drops from the middle, such as fq_codel.

## The uplink: pull, don't push

A connection builds its next segment only when the link has less than 2 ms or four packets queued, and connections take
turns. Nothing is dropped at home, and three flows with round trips of 20, 110 and 310 ms each got 6.435 of 20 Mbit/s.

We thought of a limit for each connection, as Linux's TCP Small Queues has, and didn't build it: two packets for each of a
relay's 1,500 connections are 36 seconds of a 1 Mbit/s link.

## The downlink: two wrong queues

1. *A bound in time.* The queue was only "when is the wire free", and dropped if that was too far off. A property test with
   a rate that changes in mid-run lost a packet from a nearly empty queue: a wait that had built up at the old rate was judged
   by the new. The queue now counts bytes.
2. *Drop-tail.* Four equal flows into 1 Mbit/s, over 50 s, got 0.48, 0.17, 0.18 and 0.13 Mbit/s: Jain's index 0.75.

In a FIFO, a flow's share of the wire is its share of the queue, so it is enough to choose *whose* arrival to drop. A flow
may now hold twice what is free (the dynamic threshold of shared-memory switches), which needs no count of active flows.

| four flows into | Mbit/s each | Jain |
|---|---|---|
| 1 Mbit/s | 0.24, 0.23, 0.24, 0.23 | 0.999 |
| 10 Mbit/s | 2.41, 2.44, 2.41, 2.39 | 0.999 |
| 50 Mbit/s | 12.2, 12.1, 12.2, 12.1 | 0.999 |

Flows with round trips of 20, 60 and 210 ms got 6.5, 6.4 and 6.4 of 20 Mbit/s. That is fairer than much of the Internet.

## A change of rate

A packet used to keep the rate at which it started. When 100 Mbit/s fell to 1, the next millisecond could carry twelve times
too much, and `verify` passed it, because it had been given the same rule. We weighed three others:

1. *Each bit at the rate of its moment.* Exact, but the trace has only a packet's start and end, so anyone who spreads its
   bits evenly between them would still find too many after the fall. Not built.
2. *The lowest rate that the packet meets.* Right however it is read. But a packet that starts at 1 bit/s would hold the link
   for hours after the fault had ended, as it already did.
3. *The same, but a packet may wait for a rise if it is then across sooner.* Chosen. The whole timeline is known before the
   run, so the times are still fixed when the packet is queued, and where no change is near it costs one look at the next.

## What one flow gets

From 1 Mbit/s to 1 Gbit/s and 5 to 300 ms a host, wherever Linux's buffers allow: 95.5 to 96.5% once started, of a possible
96.5%. Slow start costs 2 to 10 round trips, and 12 in the worst case seen (1 Gbit/s into 10 Mbit/s, round trip 1.2 s). With
random loss of 0.1% and 1% it gets 11.8 and 3.1 Mbit/s, where Mathis's formula gives 11.2 and 3.5.

## The cost of a bulk stream

Delivering each packet by itself would wake the reader and send an acknowledgment for every one or two. With arrivals
batched for 250 µs, 2 GB at 1 Gbit/s took 82,000 syscalls and 1.45 million packets, of which 1.38 million carry data. At first
datagrams were batched too; a program that timed them would have seen a link beat its rate, so now only TCP starts a batch.

That run took 3.4 to 4.8 s of CPU on a busy machine whose R was 11.7 µs: at best 0.58 GB/s. Copying is 26% of the profile,
hashing the payload three times (write, packet, read) 13%, and the real kernel 23%, mostly switches to empty and refill
256 KiB mailboxes. The engine's heap and allocations for single packets were 8%; carrying each train of packets as one block
took them out of the profile, though the gain in total time was within the noise.
