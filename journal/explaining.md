# Finding the moment at which a run went wrong

**Problem.** Driftnet's client reports its stall some ten seconds after the race, on another host. The full scenario has hundreds of
thousands of strikes, and one run costs over ten core-seconds, so ten core-minutes buy some forty runs.

| way | why not |
|---|---|
| estimate the odds at many times, and report where they jump | ten runs a point buy four points. Kept for the plot only |
| bisect for the last strike that matters | one run a step, but that strike may be on an innocent neighbour, a second before the race. Kept as a second question |
| kill each suspect in turn | that also saves the run long after the race, by tearing the circuit down |
| **bisect on "no more faults, and all packets held for a second"** | chosen |

The last changes every order that is still open, and none that is settled. So it finds the last packet or strike that the failure needs,
and a packet names its receiver. Bisection goes by time while the window's trace is large, and then by the events in it.

**Wrong guesses.**
- That the turning point is the race. Where it was a stall of 500 ms, the packets were already on their way, and the race came when the
  thread woke. The place for gdb is now the end of whatever keeps the host from acting. The test asks gdb when the slot was really freed.
- That a scenario with faults needs no chaos in its futures. A shrunk one has fixed faults, so all its futures were one, and the plot
  said 100% throughout.

## At full size

A trial of the full Driftnet cost 30 to 50 core-seconds on a busy machine, so ten minutes buy 10 to 17. Plain bisection of its four million
packets and strikes needs 22, after two runs that only checked the ends. Trials can't run side by side more cheaply than in turn, and they can't
end much sooner. So the ends are now checked only when runs are plenty or the answer is in doubt, and bisection halves a weight, not a count
(`shrink/src/explain/suspects.rs`). If the budget ends first, the heaviest event that is left names the place.

The weight follows the failing host's data from host to host. We compared ways to do that by the bits that the true event needs, in three runs:

| weight | seed 2 | seed 3 | seed 4 |
|---|---|---|---|
| equal | 22 | 22 | 22 |
| what reaches the host along with the event | 17.3 | 11.1 | 15.9 |
| times all that ever reaches the host | 17.1 | 10.9 | 15.5 |
| times that for each of the host's packets | 16.0 | 10.8 | 14.6 |
| and the root of the first factor (kept, with smoothing in place of a cap) | 15.3 | 12.7 | 13.4 |

The third row was our guess at the cure, and did nothing: whatever is followed far enough ends up on the busiest relays.

gdb judged the answers, by when the relay really freed a slot for which it held credit:

| seed | weight | trials | named | the race |
|---|---|---|---|---|
| 2 | an early form of the second row | 14 | relay14 | wrong: relay63 |
| 3 | the same | 17, exact | relay38 at 7.230 s | 13 ms later |
| 4 | the same | 16, exact | relay344 at 9.180 s | 6 µs later |
| 2 | the last row | 14 | relay63 at 9.661 s | 5 µs later |
| 5 | the last row, and not tuned on | 15 | relay80 at 7.618 s | 74 µs later |
| 6 | the same | 10 | relay278 at 15.672 s | wrong: it is on the circuit, but had no race then |

Seed 6 fails at 26 s, and its trials cost 53 core-seconds each. It narrowed the turning point to 12 ms, and said that the place was only the likeliest.
At this size nothing is left for the odds.

## In an excerpt

**Problem.** A trial of the full Driftnet came to cost 39 to 53 core-seconds, and 545 told nothing. An answer takes some 14 steps, and then three runs for its proof.

| way | core-seconds a step | |
|---|---|---|
| whole runs, packed and confirmed | 39 to 53 | as it was |
| the same without the confirmation | 25 | kept for the proof; five minutes buy 12 |
| a snapshot, after which the bystanders are paused | over 3, to restore | not built: it also needs a snapshot near each time |
| **only a cast of hosts, with the others' packets from a recording** | 1.5 to 2.5 | chosen; the recording takes one whole run |

The cast is the failing host, its peers, and the hosts with the most suspicion for each packet, up to one packet in 32. We expected the exit relay to be lost among
the hubs. In four seeds of four, all three relays of the circuit were among the first six of 3,900 hosts.

Reading the packets host by host, and not as merged journeys, took that step from 28 core-seconds to between 5 and 11.

| seed | jobs | the circuit's relays | named | known after | shown after |
|---|---|---|---|---|---|
| 2, with no snapshots, the slower reading and a cast twice as large | 1 | 7, 199, 289 | relay7 | 85 | 247 |
| 3 | 4 | 82, 38, 673 | relay38 | about 65 | 200 |
| 6, which nothing was tuned on | 1 | 2, 13, 126 | relay13 | about 100 | 226 |

Most of the time now goes into the proof. Its second and third runs start from the first one's snapshot, and cost 35 and 42 against 54.
Where time is plenty, the next steps of a bisection are run at once, which changes no answer. That gain in real time was not measured.

**The first cast often misses under chaos.** In six of seven chaotic Driftnets of 390 hosts it lacked one relay. [The second has it](bugs/explain-excerpt-astray.md), and led to the race in all six.

## A quarter of the price

**Problem.** On the full Driftnet `explain` used up its ten minutes, though it had shown the moment after three and a half. The rest bought one run for each of the odds, and a search for the last fault that could not end.

Seed 1, by release builds, once each, in core-seconds. The load was 50 to 80 for the old build, and about 100 for the new one.

| step | before | after | change |
|---|---|---|---|
| read the trace | 8 | 9 | |
| record the cast's packets | 38 | 42 | |
| bisect in the excerpt | about 25 | 21 | **the relay and the moment are named in the progress line, at 72** |
| the future that goes well | about 55 | about 55 | |
| the two that fail | 81 | about 50 | they are cut short after the failure, and still start at the first one's snapshot |
| the odds and the last fault | 344 | 0 | left out with fewer than 64 runs to spend; a starred strike is the last fault in any case |
| in all | 551 | **180** | |

Seed 2, which nothing was tuned on, named a relay of its circuit by 63, and had shown it at 184.
That is a third, and the aim of 135 is missed for the proof. What is left is four runs of all hosts, of 20, 30, 10 and 10 simulated seconds.

- An earlier `stop_time` would have cut the failing runs short as well, but it is part of a snapshot's past. So a run can now end at a time and be judged as if a failure had ended it.
- To prove the failing side in the excerpt would save 50 and meet the aim. We decided against it: silent hosts can cause a timeout by themselves, and the star would then be on the request.
- Shrinking first costs 264 at this size, and names a relay of another run. It is used only where no excerpt can be made.
- Not tried: trials that record no calls or packets, which would also spare a restored run its old records; and snapshots saved by the recording, from which the first proof could start.

Where a packet was read is now asked in the excerpt too, which saves one more whole run when the event is a packet.

**A second look at the plan, with no run, found nothing that can simply be left out.** Each of the three proofs is a claim that `explain` prints, and the excerpt can't do without the recording.
A snapshot from the recording would spare the first proof only the time before the turning point, a third of its 55 at most, less a restore. The turning point isn't known by then, so the time would be a guess.
That leaves over 160, and was not built. The rest of the way to 135 needs cheaper whole runs.
