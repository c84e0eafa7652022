# A poller that computed in each round froze all hosts

**How it showed.** A Python relay that polled a socket and swept a table took hours for a simulated minute, in silence.

**Cause.** A round bought 25 µs whatever it cost, and any call reset the watchdog.

**Fix.** A thread that only polls in vain, with registers and innermost frames that keep coming back, naps between rounds until anything happens on its host (`kernel/src/schedule/idle.rs`). It is no later than before. The relay now takes 4,300 calls and 5 s of CPU time. What is left is ended by [the budget](allocating-spin-silent.md).

**Test.** `a_poller_that_finds_nothing_needs_few_rounds_and_is_still_in_time` in `polling.rs`. The test after it checks that a job is not slowed.

**Cost.** Digests of runs with pollers change.

**Why daemons differ.** From outside, that relay is just like an interpreted job that checks a socket between 20,000 parts of its work: each changes memory in every round. Any rule that gets one through a minute in 4,000 rounds keeps the other from ending in time, which would be a false failure. So a thread whose memory changes naps only if the scenario expects its process to go on running. A loop that reads the clock never naps, since it must see an unknown deadline within 1 ms.

**Found by** the review that began this round of fixes.
