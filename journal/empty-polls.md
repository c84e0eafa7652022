# A relay that counts its polls

**Problem.** A poller whose memory changes [makes every round](automatic-counting.md), and a poll costs 100 ns of virtual time. So a relay that counts its rounds made ten million calls in each simulated second,
and took 3 to 7 real seconds for them, where the whole Driftnet takes 1.1. The profile was flat: no function had over 7%, and the relay's own code had 3%.

No round may be skipped and no price changed, so every digest stays. That is also the oracle: a host with `absent` takes no fast path, and `empty_polls.rs` compares random loops with it.

## What was built

| change | how it stays exact |
|---|---|
| A repeated empty poll is answered from a remembered result | The kernel notes what the handler read and wrote, and compares the former at each repeat. Any timer, packet, other trap or other call makes it forget |
| That answer skips the main loop | It is given only to a thread that runs alone, so the loop could only have come straight back |
| Equal polls are encoded in bulk | Once the model has learnt a call, its record is two bytes. Those are appended in one go, up to the end of the chunk |
| The test for idleness compares, and doesn't hash | A hash of 512 bytes of stack in each round became a comparison of registers, and then of the one word that differed last time |
| A metered thread keeps the clock's fast path | It only has to begin a new slice, as after any call |
| A metered call passes the gate once | Its jump to the shim used to leave the cache, fail to find a translation, return to the guest and enter again |

## Figures

CPU time as a share of `2d8b375`'s, for 0.8 simulated seconds of `bench/counting_relay.*`. All builds of a row shared one core at once, on a machine whose load was over 100. The new shims were optimised but not
guided by a profile, which the old one was. Without any of these changes such a shim takes about 1.5.

| | only the comparison | and the remembered result, or the clock's path | and in bulk | and one pass through the gate |
|---|---|---|---|---|
| C, `epoll_wait` | 1.07 | 0.50 | 0.37, 0.40 | **0.31** |
| C, `recv` | 1.07 | 0.43 | 0.36 | |
| C, `poll` | 1.10 | 0.45 | 0.34 | |
| C, the clock | 0.98 | 0.75, 0.56 | | **0.43** |
| Go, polls | | | 0.50, 0.49 | **0.42** |
| Go, the clock | | 0.64, 0.63 | | **0.51** |
| Python, polls | | | 0.89, 0.78 | **0.69** |
| Python, the clock | | 1.13, 1.08 | | **0.48**, with [its host measured alone](work-limit.md#measuring-a-host-alone) in place of a restart |

Where a cell has two figures, the second is from the round that gave the last column.

Inside the full Driftnet, packed, a relay added this much CPU time to each of two simulated seconds. Each is the difference of two single runs, and so is uncertain by about 1 s.

| core-s | C, polls | Go, polls | C, the clock | Go, the clock | Python, polls |
|---|---|---|---|---|---|
| `2d8b375` | 5.0 | 5.2 | 8.4 | 11.2 | 13.7 |
| now | 1.2 | 1.9 | 4.7 | 7.9 | 11.4 |

**The roofline** is the gate, which took about 12 ns of a call there, where a poll took 150 to 230 and a read of the clock 115. Real time is 100 and 40. A thread that is over 320 ms into its half second is metered,
which about doubles a call. Python's own code is a third of its time, and each of its reads of the clock ends the series of polls and the test for idleness.

## What failed

- **Remembering alone.** My first version skipped only the handler, and kept the shared code that ends a call and returns to the thread. It took 450 ns a poll where that kind of shim had taken 930, and the lean path takes 160.
- **A lower bound for the guest's time,** so that pollers needn't be metered. Two reads of the time-stamp counter around each call would give it, but that instruction is trapped for the whole process.

## What it doesn't mend

A working relay, an idle ticket lock and a spinner that misses the cache spend their time between calls, or make none. Their bugs are about what can be proved of a loop, and stay open.
Chaos counts every call by its handler's way, so a chaotic host remembers no poll.

## With a guided shim

A release, whose profile was stale, against `2d8b375`'s. Each pair shared one core at once, on a very busy machine, for two simulated seconds, once. These are the cases `relays` of `cargo xtask bench --against`.

| | polls (target 0.3) | the clock (target 0.4) |
|---|---|---|
| C | **0.23** | **0.36** |
| Go | 0.37 | 0.43 |
| Python | 0.61 | 0.69 |
