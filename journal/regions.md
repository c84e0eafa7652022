# A bound for each region

**Problem.** In twelve regions, the shortest path takes 2 ms and the longest over 100. With one LBTS all 3,900 hosts advance by 2 ms at a time, so each has left the caches when its turn comes again. Such a run cost five times the full Driftnet.

Each region now has a bound of its own, and runs on until another holds it back (`engine/src/scheduler/regions.rs`). Hosts wake about as often, but mostly warm.

| question | options | choice |
|---|---|---|
| A second scheduler? | a prototype had one, with heaps of its own | No. A region is a run queue like a pack's, so stops, pauses and lone turns needed no second version |
| What is a region? | each node, or groups | Nodes within 12 ms of the first, and wider until there are at most 32 regions, of 32 hosts on average. In the prototype, groups of 120 cities cost 0.78 of a bound for each |
| On several workers? | | No. Each has only its share of the hosts in its caches anyway. This was not tried |
| What of an early end? | a longer delay after a stop, or a bet | A named error ends the run a few ms later, by a rule that is in the digest, and a region may be 100 ms ahead by then. So it is a [checked bet](peers.md), and such a run is made twice. An end that the scenario asks for is told to all hosts in time, and costs nothing |

These are whole runs of the full-size Driftnet on one worker, with their 6 core-s of starting and ending, in three rounds on an otherwise idle AMD EPYC of 32 processors. Sixteen variants ran at once, on a processor each.
The shim's profile was stale. All variants of a scenario had one digest.

| core-s for 7 s | rounds | share of the first row | target |
|---|---|---|---|
| `2d8b375`, `--no-pack` | 54.2, 43.7, 43.0 | | |
| unpacked, with regions | 55.4, 43.9, 43.2 | 1.02, 1.00, 1.00 | |
| and peers | 51.2, 38.6, 37.3 | 0.94, 0.88, 0.87 | |
| and packed and confirmed | 45.6, 35.1, 32.9 | **0.84, 0.80, 0.77** | 0.55 |
| a replay, with neither | 35.4, 28.7, 26.3 | 0.65, 0.66, 0.61 | |
| with regions | 31.5, 25.3, 23.8 | 0.58, 0.58, 0.55 | |
| and peers | 30.4, 24.9, 20.5 | **0.56, 0.57, 0.48** | 0.4 |

By themselves regions gain 0.89, 0.88 and 0.90 of a packed replay. We have no unpacked run of this build without them. On a crowded machine, a third of the network gave 0.94.

**Both targets are missed.** They are for the steady state, and starting is 6 core-s of each run here, and 12 of a confirmed one. Less that, the last round's shares are about 0.57 and 0.39, and the second's 0.61 and 0.50, which is an estimate.
The roofline, a packed schedule that knows the future, is 0.29, and 0.44 with confirmation. The prototype gained 0.79 to 0.84 unpacked, where we see far less. Our guess is that sixteen runs shared one last-level cache.

The same rounds gave these, for the other two Driftnets:

| share of `2d8b375`'s `--no-pack` | finished | target | replayed | target |
|---|---|---|---|---|
| 5 to 300 ms, 36 s | 0.96, 0.97, 0.94 | 0.9 | 0.79, 0.79, 0.76 | 0.75 |
| 5 ms, 11 s, packed | 0.96, 0.94, 0.91 | 0.8 | 0.73, 0.68, 0.62 | 0.57 |

The switches by which each change was timed alone, and the script that did that, are in `7069285b`.
