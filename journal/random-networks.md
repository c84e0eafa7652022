# Fuzzing the network from inside

**The problem.** The network had three defects that repeated perfectly and passed `verify`: too many bits after a fall in rate,
a segment taken for its namesake 4 GiB later, and a datagram spliced from the fragments of two boots. A check that shares the
simulator's rules can't see such things, so both fuzzers take their truth from elsewhere: one from the bytes themselves, the
other from the scenario's numbers and the guests' clocks.

In `every_byte`, a message begins with a key from which its length and content follow, so a receiver needs no word from the
sender, and may be killed and started again. A killed sender would look like a stream that ends early, so sockets have
`SO_LINGER` of zero until they are done. Half of the seeds lose no process, and there any error is a failure.

## What they found

| seeds | finding |
|---|---|
| 5 of the first 60 | Wrong bytes, or a datagram before its time, each in a run with a power cut. They passed once reboots stopped splicing datagrams. |
| 122 | A reset after 11 s, with no process lost. Ours: see below. |
| 652 | A reset after 232 s. Linux would do the same, and the guest was wrong. |
| 46, 525, 983 | Half a line of output. The guest's `stdout` was unbuffered, and it was killed or the run ended. |

**Seed 122.** A closed socket had backed off four times when SACKs came out of a 9 s queue. The long samples were multiplied by the
old backoff, the RTO reached its maximum, and by Linux's rule for orphans, which we had just added, it gave up. Linux ends the
backoff at any valid sample, and we had done so only when `snd_una` moved. Until orphans could give up, that only cost time.

**Seed 652.** Behind a 64 kbit/s link the RTO was 51 s, and one segment was lost three times running. Linux gives a closed socket
about 100 s. Where no stream may fail, the guest now closes only when `SIOCOUTQ` is zero; the other seeds still close at once.

A later reading found that we counted those 100 s from the last progress, and Linux from the first retransmission (`retrans_stamp`).
With an RTO between 34 s and 51 s we gave up one retransmission early. That is mended, but Linux still gives up in the end, so the guest
still waits.

After these fixes, 1,500 seeds of each passed: 8.8 GB of payload and 9.6 million packets, in three minutes on six cores.

**Can the audit fail?** Few packets are crossing at the very moment of a fault, so in each seed one link's rate also changes a
hundred times in 200 ms. On the binary that still had the defect in rates, seeds 1, 2 and 3 all fail, though `verify` passes them.

## Corks and probes

A hand-written guest for `UDP_CORK` and `MSG_PROBE` agreed with Linux at the first try. With both added to `socket_random`, 5 of
4,000 rounds differed: a probe lost an empty datagram that was corked, and `MSG_OOB` was judged by the call's destination
instead of the corked one. We then guessed that a probe on a corked socket fixes the destination, and more rounds showed that it doesn't.

## Multicast stops the run

Delivering it means a copy on the downlink of every host in a subnet, which scenarios don't have yet. Stopping at
`IP_ADD_MEMBERSHIP` would refuse programs that only listen. So the run stops at the send, and only when Linux would have put the
datagram on the link and another host exists.
