# Screening

**Problem.** Somebody who wants only the failing seed paid for exact isolation and a trace of every pass. Packs with no second run are cheaper, but a wild pointer can reach a neighbour there.

| question | options | choice |
|---|---|---|
| What does a pass leave? | a digest with a mark, or none | None. A wrong one would later make an exact run look nondeterministic. The ledger holds zeros, so its format stays, and any exact result replaces the pass |
| What of other verdicts? | confirm the packed hosts, or run the seed again | It runs again in real processes, since the first run has no trace. An undecided seed does too |
| What does a host record? | all, or only events | Only events, unless a checker needs the hosts' files. A call's data is still hashed, because the kernel tells polling from work by that hash |
| How does a hunt branch? | it can't, or from the events | The run's own process lists the moments before the events are deleted |

## What it gains

A steady simulated second on one core, as the difference of two runs. The machine had a load of 90 to 450, and the newer build has other changes too.

| | `77cac5d` | screened |
|---|---|---|
| the full Driftnet | 1.25 and 1.65 s | 0.85 and 0.58 s |
| at 5 ms | 5.45 s | 1.15 and 1.07 s |

Within one build, six full Driftnets took 198 core-seconds screened and 287 plain. Packing and the missing trace were not timed apart. In a profile of a packed run that still
made its records, encoding them took 4.4%, and hashing 2%, of which the packets' part has gone. A scenario in which most seeds fail costs more screened than plain.
