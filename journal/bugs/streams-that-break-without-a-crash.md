# Streams broke in random networks where nothing crashed: not our bug

**How it showed.** `every_byte` gives the slowest downlinks FIFO or CoDel only where streams may break, and waits for `TIOCOUTQ` before it closes. And an
earlier series of 3,719 random networks had 13 with timeouts or resets, of which four were looked at. (K54, K77)

**Cause.** With that exception taken out, 10 of the first 300 seeds failed, and the packets of all 10 were read. Each is a handshake over a congested link, of
64 kbit/s in the one that was looked at closely. Either every SYN or every SYN-ACK was dropped or delayed for 127 s, or the last ACK came after the listener's 63 s. One full packet takes longer there than
CoDel's whole interval, so by the RFC it drops most packets for as long as the load lasts. Those are Linux's limits too, so the exception stays.
With it, 570 more seeds broke no stream. The 13 earlier networks were not kept, so we drew 3,719 new ones, with up to 20% of steady loss
on a link and outages of up to 200 s, and judged every broken stream by its packets. 651 networks had some:

| streams | what the packets show |
|---|---|
| 5,242 | `connect` timed out after 127 s, and no answer to any of its SYNs had arrived |
| 2,699 | A reset, since the first ACK of the handshake arrived more than 63 s after the listener's first answer |
| 3 | In two networks that lost 36% of all packets, every retransmission was lost for 925 s, and the peer was then reset |

Linux gives up at the same times. But in one more network a stream took over four hours, and [that was our bug](keepalive-acknowledges.md).

**Fix.** Only the guest's. Its wait for `TIOCOUTQ` had relied on [the count falling to 0 at a reset](outq-forgets-unsent.md), and never ended in
seed 329, where the last acknowledgment is lost twice and the peer leaves TIME_WAIT. It now ends with the connection.

**Test and cost.** `tests/tests/random_networks.rs`. Nothing.

**Found by** the review that began this round of fixes (K54, K77).
