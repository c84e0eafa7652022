# Clients run until a peer can reach them

**Problem.** A host's horizon allows for a packet from anybody. But 3,000 of Driftnet's hosts are clients, and hear only from the relay to which they have connected. Each wakes for a handful of calls.
A schedule that knows the future saves 10% of the full Driftnet, which is the roofline of any rule. In a model, the rule of peers had 13,000 wake-ups a second, that schedule 9,000, and the old rule 19,000.

It is a bet, since any host may write to a closed port. So the engine notes the time that each host has reached, and checks every arrival and the run's end against it (`engine/src/bets.rs`).

| question | options | choice |
|---|---|---|
| Who knows a host's peers? | the network stack lists them, or the engine sees the envelopes | The engine. The kernel only counts its sockets, and says whether it has ever bound one. Without that a relay that speaks first looks like a client |
| When is a peer forgotten? | never, after a silence, or when its socket has gone | After 2 s and four latencies of silence, and only if the active peers account for all sockets. Silence alone would lose to a server that closes an idle connection |
| What of a packet that the client sends in its turn? | each pulls the horizon in, or only one for another than the newest peer | The latter. The horizon allows for that peer's reply already, and on paper the former gives up a quarter of the gain |
| What of packets that are left in the inbox then? | they go back to the queue, and are cut from what is kept for confirmation | A prototype had dropped them, and so changed a digest |
| Which worlds? | all, or calm ones | 100 hosts or more, with no fault, barrier, order or snapshot. Notices go to anybody, and a fault makes old peers speak. `--disturb` bets everywhere |
| What does a lost bet cost? | | One restart. The user's cache then keeps the scenario's other runs from betting |

These are whole runs of the full-size Driftnet on one worker, with their 6 core-s of starting and ending, in three rounds on an otherwise idle AMD EPYC of 32 processors. Sixteen variants ran at once, on a processor each.
The shim's profile was stale. All variants of a scenario had one digest.

| core-s | `2d8b375`, `--no-pack` | this build without the bet | with it | the bet's own gain | wake-ups |
|---|---|---|---|---|---|
| 5 to 300 ms, 36 s | 68.2, 53.0, 51.6 | 72.1, 55.4, 55.1 | 65.4, 51.3, 48.7 | 0.91, 0.93, 0.88 | 652,000 to 445,000 |
| 12 [regions](regions.md), 7 s | 54.2, 43.7, 43.0 | 55.4, 43.9, 43.2 | 51.2, 38.6, 37.3 | 0.92, 0.88, 0.86 | 1,291,000 to 1,032,000 |
| its packed replay | | 31.5, 25.3, 23.8 | 30.4, 24.9, 20.5 | 0.97, 0.98, 0.86 | |

So the rule gains what the model's best schedule does. **The target of 0.9 of `2d8b375` is missed all the same,** at 0.96, 0.97 and 0.94, because the build without the bet costs 1.05 to 1.07 of that one. We don't know how much of that is the stale profile.
A sweep of 32 seeds of 20 s took 0.99 and 0.97 of `2d8b375`'s CPU, against a target of 0.85. Its runs have four or five workers each, and a fifth of each is starting. [Packing a part](cheaper-confirmation.md) was the second attempt there.

With every latency at 5 ms nothing is gained, since a relay is always about to send.

**Not built: quiet acknowledgments.** A model gives 0.89 at 5 ms if a bare ACK wakes nobody. The sender would have to mark it, and the receiver to promise that none of its connections can answer, with exceptions for resets, handshakes
and blocked writers. A packet that waits beyond the LBTS also outlives its place in the [log](packet-log.md). The check of this entry would catch a broken promise.
