# Shrinking

**The problem.** "Fails with the same signature" is too weak a test. `server: running` is also the signature of a server
whose only client was taken away, and of any run that is cut to a second. A search that only compares signatures ends at
those. This was plain on paper, so that version was never built.

**Options.**

- Leave hosts and time alone for failures that are an absence. Safe, but a client that exits with 1 is no absence, and
  it slips in the same way.
- Require the failing host's digest to stay the same. Exact, but records hold hosts' ids, which shift, and it would keep
  every host that ever sent that one a packet.
- A control: the smaller scenario, with no faults and on a seed that passes, must be free of the failure. It costs a second
  run only for candidates that already fail, and only for steps that take hosts or waiting time away.

We took the third, with the second's idea (same failure, same files) for when every seed fails.

That control was not enough, and the figures below are from before it was mended: see [verdicts.md](verdicts.md).

**Parallel, with one result.** Taking whichever candidate fails first is quicker, but makes the result depend on the
machine. The first in the list wins instead, and those after it are killed. Tries are counted as if they ran in turn, so
`--tries` is deterministic too. A child that gives no result ends the search, since calling that a pass would let a full
disk change the answer. Redis's seed 1 gave the same file with 1 job and with 4.

**Writing the file.** Editing the YAML as an untyped tree would turn the argument `007` into `7`, and editing the text
breaks anchors. So the typed document is written out again. A test checks that a variant with nothing left out resolves to
the same world, byte for byte. Guests' paths depend on the scenario's folder, which is why `general.folder` exists.

**Figures**, on a 32-core machine with a load above 100, so the times are only rough:

| run | hosts | faults | virtual time | tries | jobs | took |
|---|---|---|---|---|---|---|
| Redis, seed 1 | 3 → 3 | 15 → 1 | 120 s → 8 s | 35 | 4 | 32 s |
| Redis, seed 4 | 3 → 3 | 10 → 1 | 120 s → 8 s | 36 | 4 | 36 s |
| Redis, seed 5 | 3 → 3 | 17 → 1 | 120 s → 8 s | 42 | 4 | 31 s |
| Redis, seed 6 | 3 → 3 | 14 → 1 | 120 s → 8 s | 34 | 4 | 27 s |
| Redis, seed 8 | 3 → 3 | 16 → 1 | 120 s → 14 s | 44 | 4 | 28 s |
| small Driftnet, seed 8 | 15 → 5 | 0 | 15 s → 5 s | 31 | 6 | 2.9 s |
| small Driftnet, seed 66 | 15 → 8 | 0 | 15 s → 12 s | 41 | 6 | 4.4 s |
| small Driftnet, seed 74 | 15 → 6 | 0 | 15 s → 15 s | 36 | 6 | 4.4 s |
| the same with 30 relays and 120 clients, seed 2 | 150 → 7 | 0 | 15 s → 8 s | 92 | 8 | 14 s |

Four of the five Redis seeds end at the very same fault. The four shrunk Driftnet scenarios all pass with `--fix-stall`, so
they still show the stall and not some other reason for a client to give up. The full Driftnet has not been shrunk.

**Wrong guesses.** We expected the smallest Redis case to be a writer that is cut off together with the primary, for longer
than Sentinel's 3 s. It is a partition of 2 s that has healed before the failover starts, and all three writers lose writes.
We also expected Driftnet's stall, which is a race, to survive the loss of hardly any host. About half or more go.

## At full size

On the full Driftnet the exact search removed none of 3,900 hosts in 115 core-minutes. Any host that goes changes the timing of all the
rest, and the clients were still told of 900 relays.

So a large run is not made smaller at all. Its failure is found again in a small scenario. Under chaos a race among a few hosts is about
as likely for each host-second at any size, so each size gets the budget of four whole runs, and the smallest goes first. For the full
Driftnet with chaos, seed 1, the 20th seed of 12 hosts stalled. The exact search then took its 1,202 strikes down to 2 and its hosts to 5.
All that cost 64 core-seconds on a machine with a load of 150, and the result passes with `--fix-stall`.

Arguments follow a count by being equal to it. A placeholder would be exact, but no scenario that exists has one. A number that is equal
by chance can only make the small scenario fail in some other way, which its control run shows.

## On the corpus

Under chaos, the split header came down to one fault in 2 runs of 2, and the lapsed lease in 2 of 3. The torn epoch needs one fault too, but
stayed at 3 and 5: a stall held the replica between its renames, and a power cut at a fixed time hit it there. Neither can go alone. Merging such a pair took both
runs to one fault. A third had a disk error in place of the cut, and the third lease had two stalls in a row, so those are merged too,
and all six runs now end at one fault. All of these, and three runs of the ladder, passed with the fixed program.

Given the same hand-written faults for the ladder, the shrinker from before the controls were mended left 4, 3, 2 and 5 faults, and so does this one. It leaves more time and more
hosts, on purpose: it keeps faults within their windows, and keeps the hosts that could stand in for one that fails.

## Against the old shrinker, on the half for tuning

The aim was that no bug ends larger than the shrinker from before the controls were mended leaves it. **That holds roughly for faults, and
not for hosts or time.** Both binaries got each bug's `by-hand.yaml`, without the keys that the old one lacks: `stop_at_first_failure`,
`stop_after`, `restart` and `ready`. The new one was at commit 45c48ee. Each shrank its own first three failing seeds, or ten for the ladder.
The two binaries mostly fail on different seeds, so compare the rows, and not the single runs.

| bug | shrinker | hosts left | faults left | seconds left | pass with the control's programs |
|---|---|---|---|---|---|
| ladder, 3 hosts | old | 2 in five runs, 3 in five | 2, 2, 3, 3, 3, 3, 4, 4, 4, 5 | 5 to 13 | 10 of 10 |
| | new | 3 in all | 2, 2, 3, 3, 3, 4, 4, 5, 5, 7 | 9 to 21 | 10 of 10 |
| driftnet-stall, 15 hosts | old | 8, 6, 9 | 2, 1, 4 | 13, 6, 9 | 3 of 3 |
| | new | 7, 8, 7 | 2, 1, 3 | 11, 13, 9 | 3 of 3 |
| pysyncobj-match-index, 3 hosts | old | 3, 3, 3 | 1, 1, 1 | 24, 20, 21 | 3 of 3 |
| | new | 3, 3, 3 | 1, 1, 1 | 23, 15, 24 | 3 of 3 |
| libraft-rollback, 5 hosts | old | 5, 4, 4 | 5, 1, 1 | 19, 18, 37 | 3 of 3 |
| | new | 5, 5, 5 | 1, 3, 1 | 13, 24, 17 | 3 of 3 |
| nats-unsynced, 4 hosts | old | 4, 4, 4 | 14, 9, 3 | 77, 77, 78 | **0 of 3** |
| | new | 4, 4, 4 | 4, 2, 2 | 150, 150, 150 | 3 of 3 |
| lapsed-lease, 5 hosts | old | no failure in 319 seeds | | | |
| | new | 5, 5, 5 | 2, 3, 1 | 8, 7, 10 | 3 of 3 |

The old shrinker removed a host in five of the ladder's ten runs and in two of libraft's three. The new one never did, since it keeps a group
that a fault strikes. On the ladder it also leaves twice the time, and a median of 3.5 faults against 3, which ten runs can't tell from chance. On NATS it
leaves twice the time and far fewer faults. There the old one cut the run so short that the client can't finish even with the fixed setting.

All 37 scenarios from the new shrinker pass with the control's programs, each on its one seed. Twelve of them are of the four data races, which the
old binary can't run, because it has no `execution: counted`. They have one host. The C programs ended with no fault, but four of the six
Go runs kept a pause, though those races also show without one. Two of the lease's three runs kept more than the one fault that it can do with.

Neither binary failed split-header or torn-epoch with these faults, in 551 to 709 seeds each, so those two weren't compared. The new shrinker is the
slower: on the ladder it took about three times as long, with one job on a busy machine.

## Thinning

**Problem.** Of a real cluster's 1,170 strikes, 162 were left after 12 core-minutes. Leaving out an early strike changes all that follows: a later one waits for the
same pass of its call, which now comes at another time. So the failure recurs only by luck, and a small cut needs as much luck as a large one. Halving gives the large cuts two or four tries,
and then spends hundreds on cuts of a few strikes.

So a try now keeps a random share of the failures and a smaller one of the delays, mostly by their times and not their passes, and half of the time with another seed.
Each must cut an eighth. Before that, bisection cuts the last strikes, which takes no luck. This replaces the step that tried the last eight faults under other seeds.

| run | strikes | below 10 after | in the end | core-seconds in all |
|---|---|---|---|---|
| Redis with Sentinel, seeds 3, 5 and 12 | 3,792, 4,016, 4,359 | 53, 36 and 46 s | 1, 1, 1 | 95, 49, 62 |
| etcd with stale reads | 1,614 | 17 s | 0 | 19 |
| PySyncObj | 1,145 | 27 s | 1 | 35 |
| libraft, seeds 17, 18, 42, 44 and 92 | 463, 1,481, 244, 562, 1,870 | 3 to 27 s | 2 or 3 | 4 to 30 |
| libraft, seeds 20 and 35 | 216, 169 | **never** | 11, 13 | 64, 56 |
| libraft, seed 5 | 1,433 | **not in 200 s** | 59 | |
| NATS, a reused sequence number | 2,724 | **not in 240 s** | 2,433 | |

Redis's seed 3, PySyncObj, and libraft's 5, 17 and 92 are from before strikes could move earlier. That makes tries shorter: libraft's seed 18 went from 40 s to 25 with its first gain.
Its own gain was not measured further. The longer last thinning, and writing twin faults as one, were added for seeds 20 and 35.

NATS has that failure in one seed of 24, and had it in none of 64 thinned runs, at 2 s each. Luck can't be had more cheaply there, and an exact method would have to keep the whole past.

**Against the old search, the gain is mixed.** Each cell is one search, and luck has a large part in it. The 1,170 strikes were not at hand.

| strikes left, and core-seconds | the old search | thinning first | cuts that keep the seed first (`1bd7e8a4`) |
|---|---|---|---|
| Redis, seeds 3, 5 and 12 | 1 each, in 39, 24 and 38 | 1 each, in 95, 49 and 62 | seed 3: 1 in 45 |
| PySyncObj | 1 in 29 | 1 in 35 | |
| libraft, seed 18 | 16 in 140, at its end | 2 in 30 | 11 after 146 s |
| libraft, seed 5 | 18 after 106 | 59 after 190 | 116 after 137 s |
| libraft, seeds 20 and 35 | | 11 and 13 | 2 and 6, with the longer last thinning |

We had guessed that the old search was stuck on Redis too. It drops all delays at once, which works there. So those two tries now come first, and then thinning.
That last order has not been timed.

## A real cluster for the price of 40 runs

**Problem.** `shrink` on four MinIO nodes was not done after 870 core-seconds. A log of each step on three etcd members (`bench/stale_reads.yaml`) showed where such time goes.

| waste | change |
|---|---|
| every list ran on all jobs, though its first or second variant mostly won | a race starts with one job, and gains one for each try that passes |
| ten tries, each nearly a whole run, bisected 1,098 strikes to 986 | that bisection stops at an eighth |
| four whole runs looked for a control before any fault had gone | the control is looked for when hosts or time are first to go |
| thinning came upon a short run with few faults only by chance | the last 1, 2, 4 and 8 incidents are tried first, at the start of chaos, under three seeds |

The last one gains the most. In three of the first four runs it took over 600 strikes to under 20 within five tries and 14 core-seconds, and each later try cost a fifth of a run.
The other changes' own gains were not measured apart.

**A wrong guess** was that thinning should then go on. With 19 faults left, seed 14 spent 126 tries and 130 core-seconds on it for six faults, and ran out of time with ten.
Faults at fixed times hardly shift each other, so up to 32 are now left out by kinds and halves first. That seed then ended with four, in 100 core-seconds.

Whole searches with `--jobs 4`, by release builds, once each, on a machine with a load of 100 to 700. The price is the search's CPU over that of the seed's own run. Only seed 14 was looked at while tuning.

| seed | 4 | 8 | 10 | 14 | 15 | 17 | 21 | 22 |
|---|---|---|---|---|---|---|---|---|
| strikes | 863 | 2,183 | 1,119 | 1,601 | 3,252 | 2,857 | 2,007 | 2,270 |
| faults left | 1 | 1 | 1 | 4 | 1 | 1 | 1 | 1 |
| price in runs | 9 | 9 | 10 | 26 | 6 | 17 | 7 | 9 |
| the old search | 13 | | | | 9 | | 18 | |

So the old search also met the price on those three. On seed 13 it was stopped at 7 faults after 33 runs' worth, where the new one ended with one after 5.
This failure is common, and one partition sets it off. A rare one still needs luck, and MinIO was not tried again.
