# What a hold does to senders

**The problem.** A hold must lose nothing, delay only its target, and be over soon after its time. But its target may be a sender that only the link paces, and what is held must cross that link afterwards.

| option | |
|---|---|
| Take everything, up to 64 MiB | What holds on ports did. A hold of 1 s left 54 s of backlog on a link of 10 Mbit/s. |
| Take a quarter of a second, and then stop all senders | What holds towards a peer did. It stops traffic that is no target. |
| Keep each held datagram charged to its socket, as a real queue does | A socket that gossips with many peers would block after 256 datagrams to the held one. Not built. |
| Hold packets on the path, after the uplink | A heal, a second hold or a power cut would have to recall them, and they would overflow the downlink's queue together. Not built. |
| Take a quarter of what the link carries in a second and in the time held; beyond that the packet's own sender waits | Right for a connection, which has one peer. A busy sender of datagrams stopped serving its other peers. |
| **The same for connections, and pace datagrams as if they had left** | Chosen. No program can tell from its UDP socket that a hold is on. |

A waiting connection gets no turn until its packet has left. Datagrams, and what a NAT passes on, are dropped beyond 64 MiB.

**Afterwards** the target's new packets queue behind the backlog, to keep the order. If they came as fast as it drained, it would never shrink. So the stack may send one byte for each two of the backlog's,
which also gives all other traffic its turns. Datagrams that found no room come last, so that a connection doesn't wait for whole send buffers of them.
New datagrams for the target are paced at a quarter of the link meanwhile. Otherwise they would fill the queue that all UDP sockets share.

The heartbeats that paused for 54 s, and come every 100 ms, now never pause for 200 ms.
