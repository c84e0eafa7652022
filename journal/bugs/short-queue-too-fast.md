# TCP seemed faster than Linux's behind a very short queue

**How it showed.** With a queue of 20 packets, 20 Mbit/s and a round trip of 100 ms, `bench/tcp/compare.py` gave Reno 15.9 Mbit/s and CUBIC 18.1, against 13.0 and 15.5 on Linux.

**Cause.** Not known. The guess was that segmentation offload makes Linux send bursts, but turning it off changes nothing. Two runs of each, on Linux 6.18 and a busy machine:

| | Reno | CUBIC |
|---|---|---|
| Linux | 13.3, 15.7 | 16.1, 17.9 |
| Linux with `gso_max_segs 1` | 13.0, 13.4 | 15.6, 17.5 |
| Tidelock | 15.9 | 18.1 |

Reno's sawtooth between 93 and 187 packets comes to 16.0 on paper. So ours is the rate of a path with no noise, which Linux's best run nearly reaches. The noise may be the comparison's own, whose delay is a relay in Python.

**Fix.** None is needed. In four more runs of each on Linux 7.3, with four cases at a time, Reno got 15.9 to 16.0 and CUBIC 18.2. So Linux reaches our rates. What slowed the earlier runs was not found.

**Test.** None.

**Found by:** the comparison of TCP with Linux's.
