# BBR, pacing and TCP's settings

**The problem.** Operators of gossip and relay nodes turn slow start after idle off, raise the buffers and choose BBR, and their teams want to measure what that gains. A trial as such a team found that each of those stopped the run.

## Choices

| question | options | chosen |
|---|---|---|
| which BBR | version 1 is in every distribution's kernel; versions 2 and 3 are in none | 1, from the draft, with Linux's constants |
| where a segment's sample of the rate is kept | with each segment in the scoreboard, which doubles that for every connection; or in BBR's own queue, by time of sending | the queue. RACK already knows when the last delivered segment was sent, and segments that leave at one time share an entry |
| the grain of pacing | a timer for each segment; or bursts of 1 ms, as Linux's offloaded packets are sized | bursts. A flow then has at most 1,000 timers a second |
| where BBR's cycle begins | a random draw; or the time at which it leaves its start | the time, so that no stream of the seed's moves |

## Against Linux 7.3

This machine's kernel has BBR but no `netem`, so its two namespaces were joined by a small program between two TUN devices: 10 Mbit/s, a FIFO, 40 ms, and loss both ways. The machine's load was about 200.
Each figure is one run of about 50 s, after 10 s. Goodput is in Mbit/s, and then comes the first flow's mean round trip in ms. **Nothing was tuned:** these are the first figures that the code gave.

| flows | queue, packets | loss | Linux | Tidelock |
|---|---|---|---|---|
| BBR | 300 | | 9.41; 94 | 9.43; 46 |
| BBR | 300 | 1% | 9.48; 72 | 9.43; 45 |
| BBR | 300 | 5% | 9.17; 51 | 9.12; 43 |
| BBR | 10 | | 9.14; 51 | 9.41; 43 |
| CUBIC | 300 | | 9.65; 347 | 9.65; 346 |
| CUBIC | 300 | 1% | 2.84; 46 | 3.01; 41 |
| CUBIC | 300 | 5% | 0.99; 51 | 1.16; 41 |
| CUBIC | 10 | | 8.72; 47 | 9.52; 45 |
| three of BBR | 300 | | 3.11, 3.14, 3.23; 130 | 3.16, 3.07, 3.26; 96 |
| BBR and CUBIC | 15 | | 8.94, 0.46 | 8.59, 0.88 |
| BBR and CUBIC | 300 | | 3.36, 6.29 | 2.82, 6.84 |

The rates agree. **BBR's round trips don't:** Linux keeps up to 48 ms more in the queue. Our guess is the joining program, which on a busy machine delivers acknowledgments in bursts. Linux's BBR then allows more in flight and overrates the path, and ours has no such allowance.
We didn't repeat it on a quiet machine. `net/tests/net/bbr.rs` holds the rates to Linux's, and `tests/tests/tcp_tuning.rs` tries each setting with a real program.

A connection that uses none of this pays two comparisons for each segment, and has the digest that it had.
