# How fast a counted processor is

**The problem.** 10,000 signature checks took 6.7 simulated seconds, and under one real second. Once hosts are counted without being asked, such a
slowdown would make timeouts fire that never fire in production. The default `cpu_speed` of 2 GHz was a clock rate, but the unit is an instruction.

**Method.** Fifteen kinds of work in Python 3.11, Node.js 20 and Java 17, each timed by the program itself: once counted at 2 GHz with `77cac5d`, and three
times natively on one core of a busy AMD EPYC guest (family 26). The real figure is the best of the three.

| work | counted at 2 GHz, s | real, s | ratio | at 8 GHz |
|---|---|---|---|---|
| Python: JSON | 0.915 | 0.353 | 2.6 | 0.65 |
| zlib | 0.823 | 0.310 | 2.7 | 0.66 |
| xz | 0.637 | 0.364 | 1.7 | 0.44 |
| SHA-256 | 0.877 | 0.045 | 19.7 | 4.9 |
| SHA-512 | 0.598 | 0.079 | 7.6 | 1.9 |
| Python: arithmetic | 0.949 | 0.126 | 7.5 | 1.9 |
| Python: a sort | 0.452 | 0.129 | 3.5 | 0.88 |
| 3,000 Ed25519 checks | 1.989 | 0.261 | 7.6 | 1.9 |
| 3,000 P-256 checks | 1.308 | 0.198 | 6.6 | 1.7 |
| 5,000 RSA-2048 checks | 0.736 | 0.119 | 6.2 | 1.5 |
| AES-GCM in Node.js | 0.384 | 0.233 | 1.6 | 0.41 |
| Node.js: JSON | 1.712 | 0.461 | 3.7 | 0.93 |
| Node.js: a hot `Map` | 0.600 | 0.391 | 1.5 | 0.38 |
| Java: a hot `HashMap` | 0.794 | 0.526 | 1.5 | 0.38 |
| Java: a sort | 1.409 | 0.531 | 2.7 | 0.66 |
| geometric mean | | | 3.8 | 0.95 |

The last column is the first divided by four, since time is the count over the speed.

**Options.**

| | for | against |
|---|---|---|
| a default of 8 GHz | one constant; a scenario that names its speed keeps its times | a thread that never stops computing costs four times the real time for a simulated second |
| keep 2 or 3 GHz as a clock, and charge a fraction of a cycle for an instruction | reads like a data sheet | every scenario that names a speed, such as `examples/overload`, would become three times quicker |
| weights for each kind of instruction | might narrow the spread | the slow rows wait for memory and mispredicted branches, which no weight sees. SHA-256 is slow because the model lacks its instructions |

We took the first. The weights of `pause` (128) and of a locked instruction (20) were already stated in instructions, and now come to 16 ns and 2.5 ns, which
is near the real ones; at 2 GHz they were four times too slow as well.

A slice was 20 µs, so the new speed would have cut threads a quarter as often for the same work, and found races more rarely. Slices are therefore capped at the
40,000 units that they had.

## Why the count is an estimate

Work is charged where a call, a return, or a backward or indirect branch lands. The charge covers the code from there up to the next jump, even if a
forward branch leaves that code early, and the code that a forward branch leads to is free. A repeated string instruction costs 32 units and one for every
8 bytes, and a comparison of fewer than 65,536 elements is charged for all of them. An instruction that we work out ourselves, such as `fsin`, costs 128.

A thread runs for a slice of 20 to 320 µs, or of 40,000 to 640,000 units if that is shorter. While another thread could run, half of the slices have a random
length from one instruction up. Each syscall starts a new slice, so the code just after one is preempted most often.
