# Examples and the corpus were loosened after they had failed (K31, K56, K57)

**How it showed.** Each of these changes followed a failure, so each might have hidden a bug of ours. None was found to. We ran chaotic seeds 1 to 20 of
the examples (100 of Redis), and 1 to 141 of libraft's control.

| change | judgement | evidence | now |
|---|---|---|---|
| nginx's client tries again (`590f37d`) | the old form was wrong | On real Linux, over 25 reloads, 1 of 129 downloads failed with curl's error 16 and no data. So did one in our seed 12, at the reload | already narrowed to one try, for HTTP/2, with no data |
| nginx lives for 9 min, not 50 s (`59e25b3`) | 50 s was too near, and 9 min too loose | The clients took 19 to 47 s, with delays that may take half of each host's time | a deadline of 2 min; 50 s when calm |
| Redis's client waits, and 1 min became 5 (`9b5891a`) | the old form was wrong, and 5 min too loose | 91 seeds ended by 32 s, and nine by 49 s. In the one of those that we read, all three Sentinels voted for themselves, and by their own rule waited 20 s. A second such split would pass the minute | 2 min; 1 min when calm |
| iperf3 takes any figures (`9b5891a`) | the old form was wrong, and the new too loose | TCP had 51 to 99.7 Mbit/s. The worst UDP seed lost 30%, though the network dropped nothing: its receiver was stalled for longer than a buffer lasts | at least 10 Mbit/s, and 5 for UDP |
| overload takes any figures (`9b5891a`) | right for three checks of four | One delay of 0.1 s leaves ten requests waiting. But step 3's queue was never under 139 | step 3 is checked under chaos again |
| libraft's signature (`d152fbd`) | stricter | Any crash counted as a find, though the control crashes too. Any failure still counts against the control | unchanged |
| NATS's signature (`d152fbd`) | stricter | A minute's silence counted as a lost stream. It is no longer a find, and still fails the run | unchanged |
| a control may have bugs of its own (`eeee97e`) | right for libraft, not proven for SQLite | See below. `cargo xtask corpus` still ends in an error, so nothing is excused | unchanged |

libraft's control failed 16 of 141 seeds, all in ways that [the corpus](../../bench/corpus/README.md#the-controls-own-bugs) lists, and all after errors of the disk.
Nine crashed under `sendSnapshotGetCb`, which had been shown on real Linux. One crashed in `refsDecr`, three had a segment past the snapshot, and three a bad format version.
Those three kinds [have since been shown there too](libraft-not-blamed-falsely.md).

**What could not be shown.**

- SQLite's two failures, on real Linux. They still rest on reading traces.
- That a new false blame would be noticed among a control's own failures. Somebody has to read each run.
- That the new bounds hold for every seed. They leave a margin of more than two over what we saw.
- Redis's split votes on real Linux, and whether NATS's silences are its own.

**Test.** `tests/tests/examples.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K31, K56, K57).
