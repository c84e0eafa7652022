# 50 ms of unseen CPU time had a whole run begin again

**How it showed.** A run of 3,900 Tors began again at 43.7 simulated seconds, "because middle204 computed for so long, from 0.000000000s on". The digest was the same, and 170 s were lost.

**Found by** a benchmark.

**Cause.** That relay had made its keys half a minute before. Only one path names time zero: a look at the exact clock had found [12 missed ticks](periodic-neighbour.md) at once. A virtual machine that
stalls for 50 ms would do that to whichever process is running, but the stall itself was not seen. Twelve ticks can hide the limit of a timed step. To hide that of an ordinary stretch takes a hundred.

**Fix.** A host notes the latest period in which it had a stretch of each length, and times its timed steps by the exact clock, up to 16 between two looks (`kernel/src/run/exposure.rs`). Unseen time restarts the run only if, added to the longest
stretch since the process's previous look, it could reach the limit, or if a timed step has ended since that is not known to have been short.
At first any timed step counted, on the guess that Tor has none. A preloaded library then found 14 to 71 in each Tor, which is about one for every second look.

**What remained.** A stall of 400 ms still restarted a run, until [context switches told a stall from work](long-stall-restarts-run.md).

**Test.** `unseen_time_matters_only_beside_enough_seen_work_or_a_timed_step` in `exposure.rs`. The tests of `automatic.rs` that starve a job of its ticks, and stop the engine, hold the other side.

**Cost.** A comparison at each entry into the kernel, and at most 32 real calls between two looks.
