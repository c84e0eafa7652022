# The hot path inside a host

**The problem.** A steady second of the full Driftnet costs three times our estimate of its floor, and 56% of it is the shim. A call took 425 ns against a floor of 100,
a packet 640 against 250, and a record 75 against 35. No function had over 3% of the profile.

The figures are from a busy machine. Both shims were fully optimised but had no [profile](guided-shim.md), since a changed function loses its own. Every digest stayed the same.

## What we kept

The changes were too small to time one by one, so each has its share of the full Driftnet's samples, unpacked.

| change | before | after |
|---|---|---|
| The rooms below stacks stay with `UserMemory` between calls. They had been worked out twice for each call, from the limits and the credentials | 2.2% | 0.8% |
| A socket has a bit for each option that was set, so a send needn't search for `SO_TIMESTAMPING` | 0.3% | none |
| The inbox is fetched whole before it is walked | 0.6% | 0.25% |
| A buffer holds its last chunk itself, and the place of the next write is fetched. The pool fetches less | 1.5% | 1.1% |
| TCP's usual options are parsed with no loop | 0.7% | 0.45% |
| A channel with one watcher is told with no copy of the list | 0.8% | 0.5% |
| A host that wakes doesn't fetch the quarter of `Kernel` that few turns use | 0.55% | 0.2% |
| The newest timer, and a queue's only flow, stay out of their trees | 0.3% | too small to see |
| A node remembers its link, its latest path and its latest connection | 1.5% | 1.9% |
| The walks to the shim's stack and to the guest's home start with the first four | 5.5% | 5.9% |

The last two rows serve a client that wakes for one packet, and show no gain where relays do most of the work. A shim that lacked the last was slower at 5 ms, but it had other changes too.
Besides, a pack's hosts share their spare chunks. An unpacked host keeps its own on its heap, which all its processes map, so a fork changes nothing.

| CPU with all of them, as a share of that without | |
|---|---|
| the full Driftnet, packed | 0.93, 0.94, 0.95 |
| a Driftnet of 1,430 hosts, unpacked | 0.97, 0.98, 0.99 |
| the same at 5 ms | 0.94, 0.97, 0.98 |
| gossip among 1,400 hosts, one run | 0.98 |
| Redis | 0.89, 0.92, 0.95 |
| the servers in Go, Rust and Python, and the bulk transfer | within the noise, which was 20% |

So the floors are about as far off as they were. At 5 ms, Linux's switch is a third of the time, and the page walks and prefetches after it a fifth. Only fewer wake-ups would cut those.

## Text

A pipe looked at each byte for the lines of a history. It now searches a write once for their prefix. The sieve gathers the words that pass its filter in masks, with no branch,
and finds their anchors by an index, in place of a binary search. The search for a NUL uses SSE2.

| seconds for 200,000 writes of 4 KiB | before | after |
|---|---|---|
| a varied log through a pipe | 0.66, 0.70, 0.82 | 0.29, 0.29, 0.34 |
| random bytes through a pipe | 0.60, 0.79, 0.97 | 0.27, 0.32, 0.36 |
| the log to a file | 0.97, 1.09, 1.13 | 0.63, 0.72, 0.77 |
| random bytes to a file | 0.40, 0.41, 0.50 | 0.38, 0.38, 0.43 |

Text to a file should cost at most 1.3 times other bytes. It costs 1.15 in writes of 100 bytes, 1.8 in 4 KiB, and 2 to 3.2 in 64 KiB. This log is rich in words such as `error` and `except`.
About half of the difference is the filter's loop, and a quarter the words that pass it in vain.

## What gained nothing

| | |
|---|---|
| together: another round of prefetches for a peer's row, more of each queue's front, sparser tables in the encoder, no stack rooms for a thread with no signal, and only four early walks | 0.99 to 1.05 |
| `rep movsb` from 1 KiB on, in place of 2 | copying stayed at 22% of the bulk transfer |

Hashing a payload once was not built. The three hashes are 2% of Driftnet. They are 21% of the bulk transfer, but there a call and a packet cut the stream at different places, so it would take another format.

## A wrong guess

We added up the samples on the lines that we removed, and expected 7%. Unpacked we got 2. Much of a cold turn's waiting probably just moves to the next load from the same page.
