# Finding the holder of an added address

**The problem.** A notice told the LAN of each address that a program added, and the latest claim decided where packets went. So a claim
[crossed partitions](bugs/address-claim-crosses-partition.md), [erased the one before it](bugs/released-address-is-lost.md), and [served only its own /24](bugs/virtual-address-only-in-subnet.md).
All three gave a correct failover a false outage, and a split brain could not be tested at all.

## The options

These were weighed, and only the last was built.

| option | against it |
|---|---|
| keep all claims, and choose the latest to which the path isn't cut | A sender knows only the partitions in the world's table. An order's or chaos's partition, a hold, a power cut and a downed link are known to the struck host alone. Clients would also change over at once, where Linux takes up to 53 s, so a program that forgets to announce would pass |
| ARP for every address | It adds a round trip and two packets for each pair of hosts, and changes every digest. A question to the whole LAN costs 3,900 packets in the main job |
| ARP for added addresses only, with notices to say whom to ask | A second mechanism beside the one for vacant addresses |

A notice that crosses a partition now causes at most a question, which the partition drops. A stale claim, such as that of a host without power, is as harmless.

## The details

| question | choice |
|---|---|
| what the packets are | Neighbor Discovery's, with a mapped target for IPv4. Links, faults, the trace and captures know only IP packets, so nothing else had to change. A flow label, which no socket can set, tells them from a program's own |
| the times | Linux's, without the random factor: trusted for 30 s, then 5 s until the first of three probes. TCP doesn't confirm a neighbour, so a busy one is probed too |
| whether an announcement makes an entry | No, as by Linux's `arp_accept` of 0. It would spare the first round trip, but a new client would then spend 8 s on a holder that has gone, where Linux finds the remaining one at once |
| who announces | Linux leaves that to programs, which need packet sockets, and we have none. So adding an address announces it five times, as keepalived does. One that nobody else has ever had needs no announcement, so hosts that each add their own address cost no packets |
| who asks for a client in another subnet | The client itself, since the network has no routers. A NAT asks for its hosts |
| two LANs with the same address | A claimant on the sender's LAN comes first, [while it answers](bugs/dead-claim-hides-backup.md) |

## The oracle

Linux's neighbour timers are random and run in real time, so a comparison with it could not be made repeatable. `crates/net/tests/net/claims.rs` has a model instead. In 180 random
histories, three servers add and delete an address among power cuts, downed links and partitions. An answer may come only from a server that can be reached and has the address. A client keeps
its holder until another announces itself within its reach, and after 40 calm seconds it has one if there is any.

A model of VRRP with three servers also ran under chaos, with roaming, for 60 seeds. In each, all four clients ended at the master, `verify` passed, and four workers gave the digest of strict lockstep.

## A wrong guess

Sparing the first holder's announcement seemed exact, since nobody has an entry yet. But a distant host may add the address before the first one's notice reaches it, while a near client
has found the first already. It now announces the address when that notice comes.
