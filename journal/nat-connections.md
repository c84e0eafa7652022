# A NAT's state for each connection

**The problem.** A forwarded port was a rule that every packet asked. So connections [broke when a forward came or went](bugs/forward-breaks-connections.md), and
[a second forward to one port was dead](bugs/second-forward-is-dead.md).

| option | |
|---|---|
| one table of connections, as Linux has, with the mappings derived from it | Not built. Whether a mapping lives, and whom it lets in, would be a search through all the strangers that it has let in |
| RFC 4787's mappings as they were, and a table for the connections that no mapping has begun | Chosen. The four types of NAT behave as before, and a packet asks the forwards only if neither table knows it |

A stranger whom a cone's filter lets in has an entry too, or else a forward of the same internal port would take its answers. That entry admits nothing by itself.

A forwarded flow of UDP is kept alive from either side, as on Linux. So it would go on to a host's old address for ever, and a NAT forgets the connections of a host that moves.

## The oracle

`tests/programs/routes/random_nat.py` makes Linux a NAT between two TUN devices. Linux forwards within the `write`, so the record needs no timeout, and is the same each time. CI has 24 histories of
40 steps, over TCP and UDP, with fragments. 200 histories agreed too.

- One client's socket may reach one server by two forwards. Linux then gives the second connection another source port, and so do we. That happens 62 times in the 24 histories.
- The first record disagreed at its sixth history. With `masquerade`, Linux gives a new connection the external port of any earlier one from that endpoint, even if that came by a forward which has ended.
  Which one depends on a hash table. We keep to the NAT's `ports`, so the record's rules name the port.
