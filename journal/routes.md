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
| addresses that programs add | ARP packets; a notice to the LAN | the notice. ARP would add packets to every run, and change every digest |

## The oracle

`tests/programs/routes/random_netlink.py` makes 43 random requests for each seed, and notes each error, each announcement and the tables. The code was written from
memory of Linux's, and 26 of the first 40 seeds agreed. What the others showed:

- A gateway is looked up through the *rules*, and a route's scope is checked before its type. So `blackhole default` doesn't hide a gateway's network.
- IPv6 takes even `::1` for a source, if the interface has no address.

Wrong guesses:

- `IFA_F_NODAD` looked like the way to make Linux's side repeatable. It did the opposite: the address is then not shown as tentative, though its route still comes later.
- `ip link add` said `Command "add" is unknown`. It first sends an empty `RTM_NEWLINK`, and falls back to ioctls unless the answer is `ENODEV`.
