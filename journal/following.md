# Following a message, and one model of connections

A relay team's question is where one message stopped. Taking "the last arrival caused the next send" was right in 9 of 169 walks.
The report called 3,463 of the full Driftnet's 15,268 connections stopped, and 52 of a healthy Tor's 315, and showed a connection through a NAT as two.

## The link within a host

| option | |
|---|---|
| by time | right in 9 of 169 walks |
| record each socket's offsets in the trace | changes every digest, and still says nothing of what a program did between a read and a write |
| track the bytes through the guest's memory | needs a translator with taint, and loses them in a cipher all the same |
| **by content, from a replay's payloads** | needs nothing new in the kernel or the trace. It ends at a program that encrypts |

The longest common run of bytes would link messages by their padding and boilerplate. So only *telling* grams count: eight bytes in a row that no other message between the same two hosts has.
A counter that two messages share by chance gives eight such grams, so a link is sure from twelve.

The oracle is `tests/programs/courier.py`: 96 messages walk at random over 8 hosts and 3 NATs, each held for up to 0.6 s, with a rewritten hop count and 80 bytes of boilerplate.

| network | trails that were right | of those, with no hop marked unsure | wrong and not marked |
|---|---|---|---|
| TCP, 10% loss at one relay, ids of 8 bytes | 48 of 48 | 30 | 0 |
| UDP, the same | 48 of 48 | 31 | 0 |
| TCP, ids of 2 bytes | 48 of 48 | 0 | 0 |

The rules were tuned on these same runs. Driftnet and Redis were unseen. In Driftnet's failing run, a cell of the stalled circuit ends at the exit relay, which read it and sent nothing like it.
A `PUBLISH` was followed through two levels of Redis replicas to both subscribers, with the last hop unsure.

What was wrong at first:

- A message that passes the same two hosts twice, with another hop count, made its own id look like boilerplate, and the trail ended with a confident "sent nothing like it". A gram with up to two repeats now gives an unsure link.
- Driftnet's probe is five bytes and zeros, so the guard's copy of the returning probe was linked, as sure, to the probe that went out. A copy of a message that is mostly padding is now unsure.
- Hosts behind one NAT counted as one, so their copies of a flooded message looked like boilerplate, and the trail ended after two hops. Their ports now tell them apart.
- Running each host alone would have reused the debugger's cache, but where that has no room each hop costs a whole run. One replay now writes the payloads of the searched time to a file.

To withhold the packet in a second replay, and see which send first differs, would get through a cipher. It costs a replay for each hop, and was not tried.

## Descriptors

An event for each connection would name descriptors exactly, and change every digest. The records already have enough: a `connect` and its SYN share an instant,
and an `accept` has the hash of the address that it wrote. Driftnet's relays ask for no address. Naming only a lone waiting connection left their reads unnamed,
so the order in which handshakes ended is now used, where one port and a queue with room make that order certain.

## NATs

An arrival's record has no addresses, so packets can't be joined at a NAT by their headers. But a NAT sends in the order in which it receives, and records what it drops. So its own records pair each leg with the next.

A connection is now *stuck* only if an end waits for an acknowledgment or a window. That leaves 6 in that Driftnet, and none in the Tor.
