# Long outages, and failures during recovery

**The problem.** Four in five of chaos's failures lasted under half a second, victims ignored roles, and a fault in a recovery only repeated the first kind, mostly at the start's first writes.
A prototype had shown that learning and mutation gain nothing, and that two other shapes of seed make a few dear bugs 3 to 10 times cheaper and most others dearer. So they were added beside the *mixed* seeds.

**The result is a miss.** libraft's rollback costs 0.60 of what it did, where a third was the target. The four held-out models cost 0.98 by the geometric mean, where a half was.

## Finding the hub

A host can't ask who leads, and `at_most` must hold whatever the network has lost.

| option | |
|---|---|
| a round's victim strikes only if it thinks itself the hub | It hits the hub as seldom as a random victim does, and idles otherwise. Not built. |
| each host decides from the packets that it has seen | With loss, two can both think that they have sent the most. A packet's number bounds what its sender has sent in all, but counting packets to clients too chose badly in the prototype. Not built. |
| notices that leave no record | A host could no longer be replayed alone. Not built. |
| a *survey*, which is a strike like any other | Chosen. Each member counts for a while and tells all the others. No member has a rank without all counts, so none share one. It is written out as `do: survey`, which keeps the digest. |

The survey overlaps the outage before it, and so finds the successor. Its notices grow with the square of the group, so groups of over 16 get random victims.

## Steps of a start

A step is the 1st, 2nd, 4th… pass of a call site within a second of a restart. A rule draws one step for each start, from as many as the longest start has had. That needs no table of sites across runs.

## Each style alone, on the tuning bugs

Finds of seeds, with every seed forced into one style. `2d8b375` is a release and the styles ran on a debug build, at a load of 200, so only the counts compare.

| bug | `2d8b375` | long outages | recoveries |
|---|---|---|---|
| libraft-rollback | 8 of 467 | 7 of 139; 16 of 260; 16 of 251 | 0 of 21 |
| etcd-stuck-leader | 6 of 72 | 2 of 23; 6 of 53 | |
| torn-epoch | 30 of 324 | | 24 of 87 |
| ladder | 30 of 63 | 30 of 121 | 31 of 63 |
| nats-bit-flip | 4 of 195 | 1 of 46 | 1 of 15 |
| nats-unsynced | 24 of 186 | 0 of 38 | 0 of 12 |
| pysyncobj-match-index | 31 of 72 | 3 of 58 | |

- The three figures for outages are three attempts. The second cut the victim off from all its fellows in seven motifs of eight. The third raised the least scale from a sixteenth to an eighth, doubled the weight of holds, and let outages follow each other at once. Neither gain exceeds the noise.
- In the first 222 seeds of the second attempt, those with a motif for the hub found libraft's bug in 12 of 182, and those with a motif for any victim in 1 of 72. Uneven ends gave 12 of 185 against 1 of 77, but 8 of 109 against 3 of 24 in the third attempt. Held output gained nothing here.
- **A wrong guess** was that the survey chose badly, since the prototype had reported 12 to 15% of seeds. It chose the leader where there was one, and the prototype, run again, gave 9 of 107.
- On one debug build, a seed of recoveries cost 1.6 to 1.8 times a mixed one on the programs in C. On etcd and NATS it cost 2 to 5 times a seed of outages. So its rounds were cut from 10..64 to 6..40, which was not measured by itself. On torn-epoch it had gained 2.5 for each core-second.
- Of 16 seeds, 8 are mixed, 6 have outages and 2 recoveries. More outages would meet libraft's target sooner, but nats-unsynced gains nothing from either style, and may not become 2.5 times dearer.

Rings, read-only and flaky disks, slow reads and skewed choices are for what users asked. Their gain on the corpus was not measured.

## The whole mixture

The design was frozen first. Both are releases, run in turn three times on one AMD EPYC with 32 trials at once. Each cell has core-seconds for each find, and the finds.

| bug | `2d8b375` | now | ratio | failing controls, then and now |
|---|---|---|---|---|
| tuning/libraft-rollback | 46 (19) | 27 (30) | 0.60 | 8 of 155, 12 of 146 |
| held-out/model-etcd | 289 (3) | 190 (5) | 0.66 | 0 of 221, 0 of 252 |
| held-out/model-kafka | 51 (15) | 79 (11) | 1.55 | 0 of 323, 0 of 364 |
| held-out/model-redpanda | 163 (5) | 152 (6) | 0.93 | 0 of 289, 0 of 343 |
| held-out/model-rocksdb | 99 (8) | 95 (9) | 0.96 | 0 of 358, 0 of 388 |

Twenty finds of each were wanted. With these, the models' mean is uncertain by a factor of about 1.6 (90%), so a halving is unlikely. libraft's control has bugs of its own, and its failures were only counted.
**The other 26 bugs were not timed with the mixture,** so it is not shown that none is 2.5 times dearer. Five were counted on a debug build, and each needs more seeds than it did:

| bug | `2d8b375` | now |
|---|---|---|
| ladder | 30 of 63 | 31 of 89 |
| pysyncobj-match-index | 31 of 72 | 7 of 27 |
| torn-epoch | 30 of 324 | 7 of 152 |
| nats-unsynced | 24 of 186 | 1 of 18 |
| redis-py-resend | 30 of 362 | 2 of 58 |

Next, time all 26. If the models still gain nothing, the new styles cost most bugs half of their seeds for the sake of a few, and should have a smaller share.
