# Long outages, and failures during recovery

**The problem.** Four in five of chaos's failures lasted under half a second, victims ignored roles, and a fault in a recovery only repeated the first kind, mostly at the start's first writes.
A prototype had shown that learning and mutation gain nothing, and that two other shapes of seed make a few dear bugs 3 to 10 times cheaper and most others dearer. So they were added beside the *mixed* seeds.

**The result is a miss.** In two measurements libraft's rollback cost 0.60 and 0.37 of what it did, where a third was the target. The four held-out models cost 0.98 and 0.89 by the geometric mean, where a half was.
Over [all 31 bugs](#all-31-bugs) a find costs 1.09 times as much.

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
The other 26 bugs were not timed then. Five were counted on a debug build, and each needs more seeds than it did:

| bug | `2d8b375` | now |
|---|---|---|
| ladder | 30 of 63 | 31 of 89 |
| pysyncobj-match-index | 31 of 72 | 7 of 27 |
| torn-epoch | 30 of 324 | 7 of 152 |
| nats-unsynced | 24 of 186 | 1 of 18 |
| redis-py-resend | 30 of 362 | 2 of 58 |

## All 31 bugs

Releases of `2d8b375` and `4fcbed2e` took turns on a quiet 32-core virtual machine, for three rounds of 340 s each. A script ran 32 seeds at once, as `cargo xtask corpus --methods chaos` runs and charges them,
and always served the bug that had had the least CPU. A round took the seeds after 1, 2 or 3 million. It left a tuning bug at 60 finds, a held-out one at 10, and a control at 40 core-s.
The newer build had one more line, which printed the seed's style. [The corpus](../bench/corpus/README.md#results) has the totals.

The machine was only half busy, and we didn't find out why. So 13 bugs have fewer than 20 finds in each build.

| target | measured | |
|---|---|---|
| libraft's rollback, a third | 0.37, on 11 and 35 finds. With the earlier measurement, 0.46 on 30 and 65 | **missed** |
| the four models, a half | 0.89, on 22 and 28 finds | **missed** |
| no bug over 2.5 times | 30 are at 2.05 or less. nats-empty-vote is at 5.7, on 5 finds and 1 | **not shown.** If it were 2.5, so few would be seen two times in five |
| no new blame of a control | SQLite's was [blamed for a read-only disk](bugs/sqlite-names-a-read-only-disk.md) in 11 seeds of 287 | missed, and then mended |

Two more seeds of SQLite's control lost money. The one that we looked at had failed syncs, which are [a known cause](../bench/corpus/README.md#the-controls-own-bugs). libraft's control had two kinds of crash that we haven't traced, in `configurationClose` and `configurationEncodedSize`.
The older build names no functions, so we can't say whether it met them. That control also explains why `cargo xtask corpus` had exited with 1 under both builds: any failure of a control does that.
One seed of nats-bit-flip under the older build was stopped after 90 s, and is charged as a miss.

### Should the shares change?

These are the tuning bugs in which hosts may fail, by the style of each seed, as finds/seeds/core-seconds.

| bug | mixed | outages | recoveries |
|---|---|---|---|
| etcd-stuck-leader | 2/72/328 | 4/57/95 | 0/12/43 |
| ladder | 108/208/28 | 39/171/20 | 33/50/7 |
| libraft-rollback | 8/338/240 | 27/248/89 | 0/98/132 |
| nats-bit-flip | 4/116/270 | 0/91/126 | 0/28/69 |
| nats-unsynced | 12/106/269 | 3/83/124 | 0/23/72 |
| pysyncobj-match-index | 84/153/204 | 8/128/218 | 28/37/40 |
| redis-py-resend | 45/377/263 | 0/255/131 | 0/75/63 |
| torn-epoch | 100/1082/250 | 4/830/107 | 56/240/86 |

That gives the cost of any mixture, here as a share of mixed seeds alone:

| mixed, outages, recoveries, of 16 | geometric mean | libraft | the worst | core-s to find all eight |
|---|---|---|---|---|
| 16, 0, 0 | 1 | 1 | 1 | 295 |
| 12, 3, 1 | 1.01 | 0.60 | 1.28 | 257 |
| 10, 5, 1 | 1.02 | 0.44 | 1.49 | 242 |
| **8, 6, 2** | 1.07 | 0.42 | 1.85 | 260 |
| 8, 7, 1 | 1.05 | 0.33 | 1.79 | 241 |
| 6, 9, 1 | 1.12 | 0.26 | 2.30 | 259 |

**The shares stay.** The mean is flat, and the best mixture gains 7% on the very seeds that chose it, which is less than their noise. A seed of outages costs about 0.6 of a mixed one, which is why
the fear that most bugs had become twice as dear was wrong. The new styles move cost from two dear bugs to six others, and gain nothing on the whole.

### Each round

Finds/seeds/core-seconds, in the order in which they ran.

| bug | old | new | old | new | old | new |
|---|---|---|---|---|---|---|
| double-booking-c | 60/69/4 | 60/69/4 | 60/65/4 | 60/65/4 | 60/65/3 | 61/66/4 |
| double-booking-go | 60/105/7 | 60/105/7 | 60/87/6 | 60/87/6 | 60/108/7 | 60/108/8 |
| driftnet-stall | 37/347/125 | 42/386/144 | 42/370/122 | 45/400/145 | 41/402/138 | 44/449/167 |
| etcd-stuck-leader | 2/26/140 | 3/41/147 | 2/32/130 | 2/49/149 | 1/38/149 | 1/51/170 |
| ladder | 60/123/14 | 60/137/19 | 60/105/11 | 60/153/18 | 60/108/12 | 60/139/17 |
| lapsed-lease | 42/659/124 | 47/711/144 | 30/681/122 | 35/746/145 | 43/755/137 | 49/823/166 |
| libraft-rollback | 5/166/126 | 13/218/145 | 2/175/123 | 9/227/149 | 4/223/140 | 13/239/167 |
| lost-update-c | 61/62/3 | 60/61/3 | 60/61/4 | 60/61/3 | 60/61/3 | 60/61/3 |
| lost-update-go | 60/480/42 | 60/480/43 | 60/460/37 | 60/460/38 | 60/387/30 | 60/387/35 |
| nats-bit-flip | 1/70/126 | 0/80/147 | 2/76/128 | 1/64/150 | 4/89/142 | 3/91/168 |
| nats-unsynced | 7/66/127 | 6/72/147 | 8/66/124 | 8/67/148 | 6/79/140 | 1/73/170 |
| pysyncobj-match-index | 41/96/126 | 21/66/146 | 44/99/174 | 50/122/147 | 57/117/139 | 49/130/168 |
| redis-py-resend | 15/166/125 | 17/221/144 | 22/194/124 | 14/224/146 | 25/202/138 | 14/262/167 |
| split-header | 20/1030/124 | 22/1127/144 | 17/1057/122 | 19/1151/145 | 23/1181/137 | 26/1304/166 |
| torn-epoch | 46/599/124 | 52/684/144 | 51/657/122 | 48/736/145 | 60/659/131 | 60/732/153 |
| filelock-unlink | 10/78/89 | 9/109/146 | 10/60/59 | 10/65/74 | 10/74/80 | 10/83/134 |
| forgotten-promise | 8/683/124 | 7/811/144 | 4/692/122 | 4/840/145 | 7/780/137 | 6/929/166 |
| ioredis-half-reply | 5/39/128 | 5/88/149 | 3/53/132 | 1/89/147 | 2/56/156 | 1/88/168 |
| lmdb-stale-lock | 0/670/125 | 4/664/144 | 0/656/122 | 2/696/146 | 1/749/138 | 2/712/167 |
| model-etcd | 0/302/126 | 4/438/144 | 0/361/122 | 2/446/145 | 2/369/137 | 0/472/169 |
| model-kafka | 1/805/124 | 3/920/144 | 5/827/122 | 6/1023/145 | 1/906/137 | 2/1099/166 |
| model-redpanda | 3/661/126 | 3/792/144 | 2/727/122 | 2/830/145 | 2/763/138 | 2/874/167 |
| model-rocksdb | 1/814/125 | 2/1105/144 | 3/816/123 | 1/1109/145 | 2/830/139 | 1/1211/167 |
| nats-empty-vote | 2/60/140 | 0/74/146 | 2/64/125 | 0/73/146 | 1/88/140 | 1/86/168 |
| pickledb-truncate | 10/18/5 | 10/16/6 | 10/23/7 | 10/23/7 | 10/21/7 | 10/28/7 |
| python-pool-oom | 10/36/50 | 10/36/47 | 10/35/53 | 10/42/56 | 10/40/34 | 10/41/36 |
| redis-py-cancel | 10/58/27 | 10/42/18 | 10/58/23 | 10/37/15 | 10/59/25 | 10/51/26 |
| redis-shutdown | 0/185/126 | 1/214/144 | 0/204/123 | 0/224/145 | 2/231/138 | 1/250/168 |
| reused-ids | 9/1841/124 | 3/2136/143 | 10/1425/90 | 7/2199/145 | 10/465/30 | 10/839/57 |
| sqlite-wal-reset | 1/332/126 | 3/359/144 | 1/362/124 | 2/332/145 | 3/340/138 | 6/343/166 |
| torn-append | 10/99/8 | 10/77/6 | 10/58/5 | 10/86/7 | 10/68/5 | 10/116/10 |
