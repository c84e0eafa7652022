# A limit on restarts

**The problem.** One seed cut the power of three Vault servers 1,140 times in 5.7 simulated seconds, and took four real minutes. The median seed of a small server has 14 starts.
The rounds were not to blame, since they are bounded already. A rule that aims at recovery strikes at a write soon after each start, with a chance of up to a half, and an outage
can be as short as 2 ms. So it feeds itself for as long as its round lasts.

| option | |
|---|---|
| cap the strikes of each rule for recovery | It leaves the product of that cap and the number of rounds, and flapping too, which alone allows some 400 failures. Not built. |
| a least time between restarts | It takes away the quick second failure, which that rule is for. Not built. |
| one count for all rules of a host | Chosen. |

The hosts that share an `at_most` share 192 restarts, with at least 24 for each. No host asks another, so each has a fixed part. A quarter of it is there from the start, which allows a burst,
and the rest is earned evenly, so that an early storm doesn't leave the last rounds without failures. A strike that can repeat leaves two for the failures that end rounds.
The count depends only on the host's past, so branches and snapshots are as they were.

**What it costs the corpus.** These are the failing runs among seeds 1 to 300, with the corpus's chaos, at `2d8b375` and with the limit. They are the five planted bugs in C that need failures.
The numbers above were chosen before any of them was run, and not changed.

| bug | before | after | the same seeds |
|---|---|---|---|
| tuning/torn-epoch | 26 | 26 | yes |
| tuning/ladder | 158 | 158 | all but one |
| held-out/reused-ids | 3 | 3 | yes |
| held-out/torn-append | 23 | 23 | yes |
| held-out/forgotten-promise | 4 | 4 | yes |

The real systems of the corpus were not measured, and nor were times.

## A price for dear starts

Restarts are about 40% of a heavy seed, so a start that costs more might count as several. That can only pay if fewer restarts give a dear system more finds for its CPU.
So the limit was first simply divided by four, to 16 restarts for each of three hosts. Both builds swept the same seeds at the same time, with the quick shim, on a very busy machine.

| bug | seeds | finds, before and after | core-s, before and after | core-s a find, as a share |
|---|---|---|---|---|
| tuning/ladder (C) | 300 | 158, 126 | 47, 49 | 1.30 |
| tuning/torn-epoch (C) | 300 | 26, 15 | 83, 78 | 1.62 |
| tuning/libraft-rollback (C) | 300 | 6, 5 | 401, 313 | 0.94 |
| tuning/nats-unsynced (Go) | 100 | 12, 10 | 341, 323 | 1.14 |
| tuning/nats-bit-flip (Go) | 120 | 4, 5 | 412, 366 | 0.71 |
| tuning/etcd-stuck-leader (Go) | 100 | 6, 6 | 651, 560 | 0.86 |
| tuning/pysyncobj-match-index (Python) | 100 | 49, 51 | 263, 165 | 0.60 |

The geometric mean is 0.97, so a lower limit for all gains nothing: the two planted bugs need their storms. A perfect price, which left the programs in C alone, would give 0.88. But only
Python's gain is larger than the noise of its counts, and the Go servers save just 5 to 14% of their CPU. On `bench/clusters/zookeeper.yaml`, 10 of 20 seeds still had its
`NullPointerException`, against 9 of the 18 that had ended with today's limit, and an exact run of a failing seed took 111 core-s against 131.

**Not adopted.** It would change every chaotic digest of such systems for a gain that these counts don't establish, and the held-out half was not run. No price was built. Whoever tries one
should measure it on a bug in a JVM or in Erlang, of which the corpus has none.
