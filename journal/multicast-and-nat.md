# Multicast, NAT and other queues

**The problem.** Peer-to-peer programs find each other by multicast, and spend much of their code on NATs. We had neither: a
multicast stopped the run. Both put state or work *between* hosts, and our one rule is that a host is a pure function of the packets
that reach it. The engine never looks inside a packet, and we wanted to keep that.

## Multicast: the source makes the copies

| option | why not |
|---|---|
| the engine copies to a group's members | membership would be shared state, and a join would have to travel like a packet |
| the source sends one packet for each host, each over its uplink | no change to the trace or to `verify`, but the uplink carries N times what a real one does |
| **the packet crosses the uplink once, and the source records a copy for each host on the LAN** | chosen |

Each copy is an ordinary packet from there on, so faults, lone replays and the engine needed no change. The price is in the audit:
lines of the trace can now share a crossing. `verify` allows that only for the same payload to the same group, for a different host each
time, and a test forges each of the three other cases.

Non-members get a copy and drop it. Snooping would save those, but the source can't know who has joined.

We later looked again at ways to tell it, on paper only. None was built.

| way | why not |
|---|---|
| The receiver drops the copy before its downlink | That is exact, but the million copies are still made, routed and recorded, and they are the cost. |
| A non-member answers a copy with a notice that prunes it | A thousand hosts that each send one multicast would then make two million messages. |
| A host that joins sends a notice to its whole LAN | The sender hears of it one latency later, so hosts that start together, join and announce themselves would miss each other, where a real switch delivers. The sender would have to keep its recent multicasts and send them late, out of order. A multicast with no member would be in no capture. |

The last would save the copies of searches that nobody listens to, such as SSDP's. But where every host runs the same program and joins, as with mDNS, it would add a million notices to the million copies. So a large
scenario would still want `lan: none`.

We thought of making the LAN the host's /24, which needs no setting. But a scenario that spreads its hosts over many subnets, to please a
DHT, would then lose its discovery in silence. So all hosts are on one LAN until the scenario says otherwise.

**What real programs found.** Cyclone DDS and python-zeroconf worked at once. Two others ran, passed, and found nobody:

- Avahi ignores a netlink reply that has no `SCM_CREDENTIALS`, and so never learnt of an interface. We had accepted `SO_PASSCRED` there,
  and done nothing.
- Yggdrasil announces itself only from a link-local address, and we had none. We had first written that down as a limit. Now `eth0` has one.

## NAT: a host of its own

Several hosts behind one NAT share its table. We could have split the ports between them and kept a table in each, which saves a hop. But
then no port can be preserved or collide, and nothing can reboot. So a NAT is a host with no processes, and a packet makes two hops. Its
table is one host's state, `crash` empties it, and `verify` audits each hop as it is.

It has one link, which both directions cross down and then up. A second link would be more like a home router, but every record, meter and
fault assumes one for each host. A partition also sees only hops. We first refused a partition that misses the NAT between its sides, but
`shrink` writes out drawn faults that could then be refused, so it is a notice. A firewall can do better, because it can read addresses.

A packet is translated when it joins the NAT's queue, as of the time at which it will have crossed. That is the same order, and lets the
record of its arrival say `nat`, so the sender's line in the trace shows who dropped it.

**The judge.** coturn's `turnutils_natdiscovery` called our symmetric NAT endpoint-independent. It was right about what it saw: the server had
one IPv4 address, and offered that as its "other" address too. RFC 5780 needs two, so a host can now have a secondary address, and coturn names
all five NATs that we give it correctly. Its server also opens an SCTP listener, which stopped the run. A socket that can only listen
is all of SCTP that it needs, and is truthful, since `connect` still stops the run.

Chaos at first never struck a NAT that `may_fail` named, and said nothing: it aims at processes, calls and lines, and a NAT has none.
Its failures are now reboots and partitions at random times.

## What it costs those who don't use it

Under Cachegrind, one of the `net` crate's tests of bulk TCP took 1,516 million instructions before all this and the counters of `/proc/net`,
and 1,556 million after. Most of the rise was `MSG_EOR`, whose look-up had stopped the choice of a segment from being inlined. With that out of
line it is 1,532 million, or 1.1% more, of which the counters are the largest part. We didn't time whole runs: the machine was too busy.

## CoDel in a queue whose times are fixed

CoDel decides when a packet leaves the queue, and we fix a packet's times when it joins. But in a FIFO both orders are the same, and the
time of leaving is known on joining, so the RFC's state machine can simply run ahead. Only its test for a nearly empty queue needs the future,
and looks ahead of the packet instead. Under a flood of twice the link's rate, every drop is within a packet's time of the control law.

[The comparison with Linux](../docs/performance.md#tcp-beside-linux-and-shadow) agrees within 0.1 to 0.2 Mbit/s and 4 ms for one flow behind a queue of a round trip or
more, and behind 20 packets we first seemed to get a fifth more, which [didn't repeat](bugs/short-queue-too-fast.md). A second run on a busy machine moved Linux's figures by up to 0.8 Mbit/s. The kernel had
neither `netem` nor `codel`, so a program between two TUN devices supplies the delay.

**A wrong guess.** We gave the fuzzer that checks every byte the new queues on any link, and 3 of the first 30 seeds broke a stream that
may not break. All three had a link of 64 kbit/s with a FIFO or CoDel. In the two that we measured it was busy throughout. In one of them a
FIFO of four packets dropped every SYN-ACK for a minute, and in the third a FIFO of 1,000 held packets for 95 s. That is what such queues do, and only the fair
queue promises room for a newcomer. Such links now get them only in the seeds in which streams may break.

A review asked whether our CoDel, which decides in advance, was to blame for the third, where it dropped 11 SYN-ACKs in a row. The same arrivals
were fed to the RFC's own pseudocode. That dropped 8 of those 11, and 37% of all packets after the first 10 s, where ours dropped 42%.

**A full NAT.** The same review sent 80,000 flows through a symmetric NAT, which has 64,512 ports. Each packet that found none free had
looked at them all, and the run had not ended after a minute. A new mapping now tries 128 ports, as Linux does. An exact answer would
need the mappings in order of expiry, which every packet would have to keep up.
