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

## Generated code in place

**Problem.** A chaotic seed of three JVMs or three Erlang nodes spent two thirds of its CPU in the translator, and a better translator stays 1.4 to 1.9 times dearer than the processor itself.
Running such code in place can't be made sound: user space can trap `rdtsc` and often `cpuid`, but not `rdrand`, `xgetbv`, the saves or the approximations, and a scan of every offset flags nearly every generated page.
So it is done only where a second, exact run checks whatever is reported.

| question | options | choice |
|---|---|---|
| How can a screen have the exact digest? | charge nothing for the instructions that can't be trapped, everywhere or only in generated code | Only there, which left the golden digests alone. Pages in doubt still charge, since which pages those are depends on the variant of the patches |
| What of a loop that spins on such an instruction? | nothing, or a limit | After 65,536 between two calls they cost what they did. The first try kept them free of time beyond the limit, and a loop of `xgetbv` that waited for a sleeping thread then hung |
| What is compared? | verdicts, or digests | Digests for the first seed and the sample, whose screens record every call for that. Other screens record only events, so a failure's signatures are compared |
| What does a checked pass leave? | its exact digest, or none | None. A pass under `--screen` is promised to have no digest, and scripts may rely on that |
| What of earlier passes, once the two disagree? | leave them `screened`, or make them again | Again. All jobs screen while the first check is made, so a short sweep would otherwise pass on screens that are known to be wrong |
| Where `cpuid` can't fault | translate each process's first pages, or all | All. A JVM would otherwise see the real processor and choose other code |
| Who is metered? | nobody, or doublings | Doublings, but not in a process that has generated code. Node.js reads the clock a dozen times from one frame, and metering those steps translated 555,000 blocks on 30 hosts |
| When is a stretch long? | the sound bound of 60 units a nanosecond, or a usual 8 | 8. The sound bound would send every JVM's start the exact way. A host that an exact run counts sooner shows as a disagreement |
| When is a disk's control skipped? | never, or once a way of giving up is settled | In hunts, after three controls in one worker's child have cleared the same program, status and fatal line. A sweep is asked about each seed, so it never skips. That [passed real bugs](bugs/screened-hunt-skips-control.md), and now nothing skips |
| Does `shrink` screen? | always, or after a check | After a screen of the original has got its digest, and only if that run translated 20,000 blocks. To confirm each step would halve the gain |

The same seed, in place and translated, had the same digest on each cluster of `bench/clusters`. These are single runs at the same time, with the quick shim, on a very busy machine, and before doublings were left out:

| seed 1, core-s | translated | in place | share |
|---|---|---|---|
| three ZooKeeper servers | 50.0 | 22.5 | 0.45 |
| three RabbitMQ nodes | 106.0 | 57.1 | 0.54 |
| 30 Node.js hosts | 49.6 | 17.7 | 0.36 |

By a profile of such screens, the programs themselves were 48 to 64%, the shim 19 to 32%, Linux 13 to 16%, and the engine 1 to 6%. So a screen is within a factor of two of the programs' own work, and what is left to gain is in forks and in fewer restarts.
A hunt estimates the saving as three quarters of the watchdog's ticks that find a translation being run or made. That factor is from earlier profiles, in which the translator's 63 to 68% went with savings of 35 to 56%.

### Against `2d8b375`

Releases of `2d8b375` and `99bebeaf` ran in turn on a quiet machine of 32 processors, all busy, three times, with new seeds each time and no reruns. Digests differ between the builds, so the same seed is not the same run, and
storms of restarts make each figure uncertain by about a fifth. The newer build has other gains too.

| core-s a seed | seeds | `2d8b375` | screened | as a share | and forked, as a share | target |
|---|---|---|---|---|---|---|
| ZooKeeper | 9 | 47 (of 8 that ended), 52, 41 | 25, 30, 21 | 0.54, 0.58, 0.52 | 0.47, 0.55, 0.46 | 0.4 |
| 30 Node.js hosts | 10 | 36, 35, 33 | 12, 14, 13 | 0.34, 0.39, 0.39 | 0.31, 0.37, 0.36 | 0.27 |
| etcd with disk errors | 24 | 11.2, 8.1, 7.8 | 6.2, 6.1, 5.5 | 0.55, 0.75, 0.70 | | 0.6 |

RabbitMQ has no figure, since most of its seeds outlasted the 112 s that each round had. **No target is met.**

- **A fork gives only 0.87 to 0.94** of a screen here. With chaos a JVM's seed is mostly restarts, which no fork shares, and [fewer of those](restart-limit.md#a-price-for-dear-starts) have yet to be shown to pay. Why the Node.js hosts
  gain so little was not profiled.
- **etcd** has no generated code, so its gain is from skipped controls. Each of the four children settles every fatal line anew, within six seeds. A longer hunt should gain more, and so would precedents that the children share. Neither was measured.
- A Node.js server that answers 5,000 requests took 1.8 core-s a screened seed, and 1.2 to 1.7 natively, on a busy machine.

**A failing seed costs more,** since it is made twice. Half of ZooKeeper's seeds log a `NullPointerException`, so its benchmark calls that harmless. A hunt with `--known` failures that frequent gains little from a screen.

### Where a forked seed's time goes

Four screened seeds of the 30 Node.js hosts, forked at 2 s, took 68 core-s with their one start, on a very busy machine. By `perf`, Node.js's own code was 62%, Linux 16% within the guests, the shim 11%, and the engine and the sweep 10%.
No function of ours had 1%, and the shim's part in bringing back the snapshot's pages had under 1% in all.

So a fork gains little because little is shared: in place, the start is a small part of a seed, and the rest is the programs' own work. With no simulator at all a seed would cost 0.62 of today's, or 0.22 of `2d8b375`'s. The target of 0.27 needs
two thirds of all that is left to go, from a flat profile. Nothing was built for it.
