# Why two of three NATS servers elected no leader (K10)

**How it showed.** One server was cut off at the peak of a sweep, and [one consumer had no leader for 30 s](../window.md). Pausing a server on loopback never did that.

**Cause.** In NATS 2.9.10, `processVoteRequest` restarts the election timer for every request, also for one that it refuses. Raft does so only for a vote that is granted.
So if one survivor's log is shorter, it can't win, and yet each time that it stands it puts off the only one that can. Both draw 4 to 9 s, so every round is a toss of a coin.
On loopback both survivors have the same log, and on a real network under load they may not.

**Experiment.** Three servers had 200 consumers, and the one that led half of them was killed.

| the survivors' logs | consumers | slowest elections |
|---|---|---|
| equal | 96 | 8, 8, 8 s |
| one lacked the last delivery, and had just been started again | 104 | 22, 26, 28, 32, 42 s |

That fits what was seen, but the logs of that sweep are gone, so it is not proven to be the same fault.

**Fix.** None is needed here. Such an election ends by itself, and a queue that fails for 15 s is [built again](detached-queue-lost.md), with equal logs.

**Found by** the review that began this round of fixes (K10), among the problems that were already recorded.
