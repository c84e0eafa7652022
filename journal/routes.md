# Interfaces and routes as data

**The problem.** None of six mesh VPNs and routing daemons ran: each stopped at `/dev/net/tun`, at `RTM_NEWROUTE` or at the forwarding setting. A stack had one set of
addresses, a packet's way was one of three constants, and netlink and `/proc` each made up their own picture of `eth0`.

## The design

`net/src/routing` has Linux's four tables, and one function from a query to a *way*. Netlink, the ioctls and `/proc` only read and change those tables.

| question | options | choice |
|---|---|---|
| the table of routes | a trie; one sorted list, searched once for each length of prefix in use | the list. A host has 15 routes, so a trie's nodes would be as many cold cache lines, and the list is already in the order of Linux's dumps |
| keeping the packet path as it was | look up each packet; keep the way in the connection | a connection keeps its way, and every change renews all ways at once, so no packet checks a generation. A datagram finds the last answer remembered, and an arriving packet compares its destination with the host's first address |
| the name server | a hidden interface with a route; one test before the look-up | the test. A route would have to be hidden from every listing, and put before a VPN's default route |
| a NAT | its own forwarding; a translator before a stack that forwards | the second, which gave it ICMP's "time exceeded" and "too big" for nothing |
| a full tunnel | make the sender wait, as the link does; drop | drop, as Linux does, since a tunnel's packet has left its socket |
| checksums | always; only where a program sees them | only at a tunnel, so no other packet pays |
| addresses that programs add | ARP packets; a notice to the LAN | the notice at first, since ARP would add packets to every run. It is now [both](address-resolution.md) |

A host that sends to 600 peers in turn missed that remembered answer every time. So all destinations outside a few networks now share one answer. In the quick build, `perf` then gave the tables
786 samples, 4% of the run, against 1,309 with the short cut turned off by three more routes. The rest is for peers in the host's own /24, each of which is its own neighbour.

## The oracle

`tests/programs/routes/random_netlink.py` makes 43 random requests for each seed, and notes each error, each announcement and the tables. The code was written from
memory of Linux's, and 26 of the first 40 seeds agreed. What the others showed:

- A gateway is looked up through the *rules*, and a route's scope is checked before its type. So `blackhole default` doesn't hide a gateway's network.
- IPv6 takes even `::1` for a source, if the interface has no address.

Wrong guesses:

- `IFA_F_NODAD` looked like the way to make Linux's side repeatable. It did the opposite: the address is then not shown as tentative, though its route still comes later.
- `ip link add` said `Command "add" is unknown`. It first sends an empty `RTM_NEWLINK`, and falls back to ioctls unless the answer is `ENODEV`.

## Shared bottlenecks

A sender fixes its packet's time of arrival, so no queue can lie between two hosts. Each direction of an edge is therefore a host.

| question | options | choice |
|---|---|---|
| the edge's latency | as the host's own, which counts on the way in and on the way out; half in each of two routes | the routes. With the first, a route of no length leads to the edge, which leaves the hosts of that node no lookahead |
| its place in the scenario | an entry among the hosts, like a NAT; hosts of the world only | the world only. Otherwise "all other hosts" of a partition would hold the edges, and cut off two hosts of one side from each other |
| how the edge knows where a packet is going | a field in every envelope; from the packet's addresses; four bytes after each packet that an edge is handed | the four bytes, so that no other scenario pays. We first took the addresses, which [misled the edge](bugs/edge-guessed-the-receiver.md) |
| a partition across an edge | on each hop, as at a NAT; at the sender, by the packet's ends | at the sender, so a scenario needn't name edges |

Eight transfers of 50 Mbit/s cost 15.2, 13.2 and 13.0 core-s across an edge of 1 Gbit/s, and 12.5, 10.6 and 11.9 without a bandwidth, in turn: twice the hops, and 11% more wake-ups.
That was the quick build, on a machine with a load of 200.

`bench/tcp/compare.py` also puts its 20 Mbit/s bottleneck at an edge. In all eight rows the rates are within 0.1 Mbit/s of those at a host's own link, and so as near to Linux's as
[those](evidence.md) are. Two flows with round trips of 20 and 200 ms get 15.4 and 3.7 Mbit/s with Reno, and 15.4 and 4.1 with CUBIC. Linux gave 15.7 and 3.5, and 15.0 and 4.5. With a load of 200 on the
machine, Linux gave 16.1 and 3.1, and 13.5 and 6.0, and only half its usual rate with a queue of 20 packets.

A wrong guess: the first test expected a TCP flow to fill the edge's other direction. It got 2.7 of 4 Mbit/s, since its acknowledgments wait in the full queue, which is first in, first out.

## Roaming

The world already led all of a host's spare addresses to it, and a notice told the others of a move. That notice now names the new NAT too, and what a host has heard overrides the
world's table. The other way was a timeline of NATs in the world, as for links, but then neither an order nor chaos could have moved a host.

Chaos draws `new_address` only with `also: [roaming]`, since most systems are told their peers' addresses once. It draws no `move`: which NAT a host may stand behind is the scenario's to say.

## What real programs needed

| program | beyond TUN and the tables |
|---|---|
| wireguard-go, tinc, OpenVPN, socat, babeld, BIRD's BGP | nothing |
| nebula | `SO_MEMINFO` |
| BIRD's OSPF | raw sockets of any protocol |
| FRR | next hops as objects, a BPF filter on its netlink socket, `ICMPV6_FILTER`, `RTM_GETNETCONF`, `IP_HDRINCL`, and a request to resolve a neighbour |
| Yggdrasil 0.4.7 | hosts that don't start whole seconds apart. Otherwise their beacons coincide, both ends dial, and no link stays up |
| `wg-quick` | `absent: ["sendmsg:RTM_NEWLINK"]`, since it first asks for the kernel's own WireGuard |
| keepalived | packet sockets, which are still missing |

## A trial as a new user

An independent test ran three more set-ups from the manual alone, with Debian's programs unchanged. None needed anything new.

- fastd 22 kept a TCP connection with BBR across an edge of 2 Mbit/s, while its NAT got a new address and it moved behind a symmetric one.
- QuickTun 2.2.6 kept one through a move with a gap of 5 s, and a new address. With its default of TAP it stopped by name.
- BIRD's Babel found a way round a partition among four routers, and then round a power cut and a new address.

That test also wrote about three million odd packets into tunnels, among changes of MTUs and routes, and no kernel panicked. Its main findings were [two](bugs/edge-guessed-the-receiver.md)
[bugs](bugs/router-without-a-process-forwarded-nothing.md), both with hosts as routers.
