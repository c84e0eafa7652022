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
