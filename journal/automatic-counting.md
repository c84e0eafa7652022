# Counting a host from where it must be counted

**Problem.** A MongoDB replica set froze at its first election, and a .NET server at its start, until somebody set `execution: counted`. Pollers whose memory changes were made to nap, and a control
showed whether they had been working. So a run was simulated up to four times, every branch ran its trunk first, a run's start depended on its end, and [a long job could still pass unfinished](bugs/job-outlasts-budget.md).

**The rule.** A host is counted from the point at which one of its processes has done 2³² units of work within a quarter of a simulated second, without moving new data. Printing doesn't count as that. It is counted sooner if a thread keeps
doubling its work between reads of the clock. Work that has nobody to wait for is left out.

## Decisions

- **The switch is in place.** The rule has a plain reference: count all the time, and switch at the limit. Native execution is an optimisation of that, as packing is. Switching at the *start* of the long stretch would need a
  rerun for each host, and a hint that a rerun can't verify, since the counted run never shows the stretch.
- **A hint only says whom to meter,** so it can't change a result, and needs no check. Metering runs the patched code from the cache that generated code already uses. The old metered hosts ran unpatched code, and were no replay of a native run.
- **Real time gives only an upper bound.** Each tick stands for 60 units a nanosecond. After five the stretch is metered. If bound and count together reach the limit, the run begins again.
  Ticks that [a neighbour denies the process](bugs/periodic-neighbour.md) are made up for. Within a stretch with no call every tick is seen. Between calls, and in a pack, the ticks are a sample: a fast stretch of the limit's length expects over 30, and would have to get at most six.
- **The limit has its own weights.** Counted execution charges a whole block though a branch leaves it early, and a comparison that ends at once for 65,535 elements, so no speed bounds it. `translate/src/least.rs` never overstates.
  It also leaves the weights of counted time free to change.
- **Printing ends no stretch.** A spinner that said how long it had waited was never counted, and adding a line of progress to a job changed whether it took time. One that waits for 50 ms took 17 s of CPU time, and now takes 1.3 to 1.9. The price is that a long job with other threads is now counted though it prints. Leaving out every write to a file would cover log files too, but would have a database metered while it only writes.
- **A cycle races the limit.** The watchdog parks `while (!flag) {}` after however many turns it takes to notice. So at the limit there is one inspection that succeeds if any could, and a failed inspection is undone.
- **gdb is told the point.** It runs calls in place and puts breakpoints into the code, and both change the count. The manifest has the instant, and the work since the clock came to it. For that instant the debugged host gets the run's own code.
- **No poller naps without proof.** A job and a relay that counts its rounds [can't be told apart](bugs/job-outlasts-budget.md), so both make all their rounds. A simulated hour of a Python poller then took about 200 s, against 73 s for the old run and its control.
  Letting a call cost 100 µs after five minutes cuts its calls from 144 million to 45. That slows a job of over 12 million parts, natively and counted alike.

## What failed

- **The limit alone made a plain computation three times as dear.** `sum(range(60_000_000))` does between 2.9 and 4.3 × 10⁹ units, so it ran in the translator, began again, and wasn't counted after all. Nothing can tell it from a spinner, but its
  circumstances can: it is expected to exit, and has no thread, timer, shared memory or [signal to come](bugs/spinner-awaits-signal.md) that could end a wait. Such work stays native. The price is that an endless loop there still ends with exit status 4.
- **A calibration has run away by the time that it is counted.** One that extrapolates has set itself 3 × 10⁸ `pause`s, which at 128 units each took 19 s at 2 GHz. They now weigh 1 until its next call.
- **.NET passed, in 51 s of CPU time.** Its check of `sched_getcpu` doubles a count until 1 µs has passed, and then uses that count again, for a call that is twenty times dearer: 40 simulated seconds. Recognising the doubling made it 13 s, and needs no real time.
  Counting from the process's start would be exact. But a branch would then need its trunk's future, and a hundred hosts that start in turn would begin the run again a hundred times.
- **Python's start looked like watching the clock,** which it reads for its locks. I first blamed the test for reads in a row. It was the limit of 16 reads without new data, which is now 256.

## Cost

CPU seconds on an AMD EPYC with a load average of about 50, each from one run unless a range is given.

| with no setting | now | before |
|---|---|---|
| a spinner in Python, Go, Node.js and Java, start included | 2.2, 2.5, 2.8, 2.7 | no result |
| MongoDB 8.3, three members, 22 simulated seconds | 10.5 | no result |
| .NET 10, three hosts, all of which come to be counted | 11.2, and 5.2 with `execution: counted` | no result |
| a Python poller, for a simulated hour | 52 | 73 |

A spinner whose instructions are slow takes longer to reach the limit. One in Node.js that multiplies took 8.5 s in all, in a less optimised build.

Against `77cac5d`, with both builds on one core at once:

| example | `auto` | `execution: native` |
|---|---|---|
| etcd | 1.03 to 1.05 | |
| Node.js | 1.04 to 1.06 | |
| Java | 1.17 to 1.20 | 1.02 to 1.03 |

**Java pays for being suspected.** Its compiler threads work for 20 to 550 ms between two reads of new data, so the example's four JVMs are metered 131 times, for a third of their time. None comes near the limit.
Suspecting after ten ticks would spare about a third of that, by the lengths of those stretches. But the limit would have to rise by 40% for as few runs to begin again, and every decision would cost 30% more. That wasn't built.

A second look, on paper only, found no cheaper way that keeps the bound. A lower rate for a tick is no bound for every processor, and sparing threads by name or by runtime would make the result depend on real time for those threads.

With a less optimised shim and both runs on one core, Java took 1.10, 1.11 and 1.13 times as long under `auto` as under `native`. Half of the time in the JVM's own code was metered. These were weighed, and not built:

- *Suspecting after eight ticks* leaves 11 ms in place of 23 for [a late beat](bugs/periodic-neighbour.md), and begins a run again from 2.1 × 10⁹ metered units in place of 2.9.
- *Ending a stretch when the process gets more memory* would let a spinner that allocates run out of it, or collect its garbage for ever.
- *Ending it when a short window runs thousands of different blocks* could be shown by a millisecond of metering in every twenty, and is the most promising. But a large program's long job would then never be counted, and the window must slide exactly for a sample to agree with the whole count.

**Slow spinners pay most.** One that misses the cache in every round was still short of the limit after 100 s of CPU time, and with `cpu_budget: 20s` ended with exit status 4. `execution: counted` passes it in 1.1 s.
A Go sort that is metered and never counted takes 3.3 s in place of 1.3, in a less optimised build.

## An independent test

Somebody who wrote none of this wrote seven new spinners, each of which prints its count of rounds. Each gave one digest unpinned, on a core that it shared with two busy loops, and with `--disturb`. The machine's load was over 100 throughout.

| runtime | the loop, and what ends it | real seconds, unpinned and starved |
|---|---|---|
| C | `qsort`, `sinl` and `memcpy`, until a timer's handler jumps out | 3, 10 |
| Go | two goroutines square big numbers until `AfterFunc` sets a flag | 1, 8 |
| Java | searches a `TreeMap` until a `Timer` fills a queue | 5, 18 |
| Node.js | matches a regular expression until a worker stores to shared memory | 4, 11 |
| Python | `heapq` and `crc32`, until a child writes to a mapping | 4, 12 |
| Rust | fills a `HashMap` between tries of a channel | 4, 12 |
| Erlang | updates a map in `receive … after 0` | 5, 13 |

Python's first run had another digest, because the test then wrote its logs into the scenario's folder, which Python lists. With the folder as it had been, that digest came back.
