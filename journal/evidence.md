# Trials by hand

The manual gives [the promises](../docs/promises.md) and the tests that keep them. This entry keeps the larger trials that were made by hand, each of which
speaks only for the commit that it names. [The checks of the promises](promise-checks.md) has the fleet's runs under faults.

## The same run, anywhere

| evidence | what was compared |
|---|---|
| `examples.rs`, `engine.rs` | each example on 1 and 8 workers, and with no fast path in strict lockstep; contention for processors |
| `ourselves.rs` | random threads and processes under faults, with horizons cut and watchdog ticks sent at random, against strict lockstep. [By hand](ourselves.md), 20,000 seeds: none differed |
| `schedules.rs` | scenarios drawn at random, with graphs, faults and early stops, on 1 to 8 workers against strict lockstep. [By hand](scheduling.md#a-second-look-at-the-agenda), 20,564 runs on up to 24 workers: none differed |
| `leaks.rs`, `inputs.rs` | probes under other users, folders, limits and CPU sets; with and without `cpuid` faulting; bundles |
| `cargo xtask soak` | before the engine's scheduler was rewritten, 4,200 pairs of runs: 4,192 equal, 2 with no result, and 6 whose `/etc/ld.so.cache` differed ([journal](leaks.md)) |
| `machines.rs` | bundles with chaos, native and counted, packed and not: on Linux 6.1 under QEMU, and as a user with no rights under Docker's restrictions on syscalls |
| `golden.rs` | committed programs keep their committed digests |
| bundles on other machines | 19 bundles (every example, and the small Driftnet) on each of 10 virtual machines: 190 of 190 identical. Five ran Linux 6.18.44 and five 7.3.0 |
| across vendors | 67 bundles made on Intel (the examples, the full Driftnet, the conformance guests) on 2 AMD machines: 134 of 134 identical. The first try [found a leak](leaks.md#a-second-vendor) |
| chaos, packing and counting across vendors | 35 bundles made on Intel (seven scenarios: plain, with chaos, packed, counted, and counted with chaos), each replayed on AMD with and without `--pack`: 700 of 700 identical on 10 machines at `c708aa6`, and 350 of 350 on 5 at `ef2226a` |
| [a sweep across vendors](hunt.md#on-real-machines) | at `c6ecead`, 4,550 runs stored by AMD workers against plain runs on Intel: all equal. So were the golden digests on 14 AMD machines |
| [the hunt](hunt.md#the-hunt) | 3,900 hosts on 1, 8 and 32 workers, and on a second machine: at `e5b8e65`, and again at `28a214a` |

## One whole result for each seed

**The history check** (`tests/history`) uses only the command line, so it can watch a fleet of yours. It catches each of [ten false answers that were planted to test it](hunt.md#the-second-check),
and can't see a result that is lost and made again between two listings.

**The promise check** (`tests/promises`) can, since it also reads each keeper's ledger and each shelf's disk. It starts a fleet on one machine, and has 74 kinds of fault: kills, pauses, cut links, power cuts,
disks that are old, empty, torn, rotten, full or hung, and a rollback of every server. Its judge must first catch up to 43 planted answers. [The journal](promise-checks.md) has every run, and what each found.

The other tests of this promise are `keepers/` (restarts, stale disks and receipts), `shelves/` (disks that go back, rot, fill up and lose their power), `fleet/` (faults tied to progress), `workers/` (workers that are sick or stale),
`sweep.rs` (one machine, killed again and again), `power_cut/` (what a cut at each step may leave in a folder), `buckets.rs` (addresses that are slow or silent, and stores that are unfit), and
`crates/trace/tests/run/damage.rs` (every flipped, cut, added or missing byte is found).

**Not held:** while every keeper's disk is full, `results` gets no answer. Nothing is lost, and they serve again once there is room. That has been [fixed since](bugs/full-keepers-block-reads.md).

Every run that the history check fetched or made also passed `verify`.

## All four, at full size

This is [Driftnet](../examples/driftnet/README.md), with 900 relays and 3,000 clients, from a sweep to the replay of its stall. The figures are of the static release
binary `0.1.0+06ae21597569`, of commit `a0bb2d3`. The machines were virtual, with AMD processors (family 26, model 2) unless the table says otherwise. Each time was measured once.

| step | result |
|---|---|
| a sweep of 2,000 seeds, packed, with every trace stored | All finished, in 243 s, on twelve workers of 8 cores and nine store nodes. 19 were run again, unpacked, to the same digests |
| faults during that sweep | A worker and a store node lost power, a worker was paused for 24 s, and two workers and a store node were cut off for 26 s |
| `verify --queue` of the store | In 44 s, all runs matched their checksums, and 1.25 billion packets had kept to their latency and bandwidth |
| a hunt with `chaos.yaml`, one run at a time | The second run stalled, after 47 core-seconds |
| its replay on 1, 8 and 32 workers, with 8 cores | Identical, in 22, 6 and 7 s |
| in strict lockstep, with no fast path | Identical |
| from a bundle, on 32 cores of Intel (family 6, model 207) | Identical, in 4.5 s |
| six smaller bundles from Intel, with io_uring, NAT and Python's threads: native and counted, with chaos and without | 24 of 24 replays on AMD were identical: on one worker, packed, in strict lockstep, and disturbed |

The sweep's runs lasted only 4.5 simulated seconds, where the example has 60, so that they fitted on nodes of 21 GiB. The fullest node ended 67% full.
None of those short runs stalled. Without chaos, the stall [has taken 6,000 runs of 60 s](hunt.md#the-hunt) to show once.

## Lesser promises

| promise | what was tried | test |
|---|---|---|
| Bad input causes no panic or hang | [measured](bugs/fuzz-claim-stale.md) at `5449d94`: a million cases or more for each of 16 fuzzers, 50,000 to 150,000 for nine slower ones, and 768 to 2,016 for the four that start whole commands. Six of the nine have since had a million. At `28b8f09` eleven were run again: a million cases each of random calls, spoilt calls, random programs and forged runs, 150,000 to 320,000 for the other three slow ones, and 240 to 720 for the four. At `c85701ae` those seven had more. `every_byte` and `link_audit` had the 5,000 whole runs that equal a million cases, and five are still short: 220,000 damaged programs, 485,000 working directories, 165,000 translations, 4,078 of 20,000 seeds of `ourselves`, and 5,674 of 10,000 forgeries. Four runs of `call_mutator` ended early, when it had wrecked its own C library, which it [no longer can](bugs/mutator-wrecks-itself.md). The lines that they reach were last [counted](bad-input.md) on a far smaller kernel | `cargo xtask fuzz` |
| C, Rust, Go, Python, Node.js and Java run as they are | the tests use Debian 12's versions. By hand, the examples also passed on Node.js 24 and OpenJDK 25 | `examples.rs`, `java.rs` |
| So do Tor, nginx, Redis, etcd and PostgreSQL | Debian 12's versions, in one small scenario each. Of [some 70 other programs](first-hour.md), a few need `absent`, and Valgrind and Mumble don't work | `examples.rs` |

## TCP beside Linux and Shadow

`bench/tcp/compare.py` runs iperf3 through a FIFO before a link of 20 Mbit/s, on Linux 7.3 in network namespaces and in Tidelock.
The results are in Mbit/s over 30 s, with the mean round trip that the sender measured in brackets. The queue is in packets, and the last two rows have two flows. The first two were [measured again](bugs/short-queue-too-fast.md).

| TCP | queue | round trips, ms | Linux | Tidelock |
|---|---|---|---|---|
| reno | 20 | 100 | 15.9 (101 ms) | 15.9 (102 ms) |
| cubic | 20 | 100 | 18.2 (102 ms) | 18.1 (102 ms) |
| reno | 170 | 100 | 19.3 (149 ms) | 19.3 (151 ms) |
| cubic | 170 | 100 | 19.2 (173 ms) | 19.3 (172 ms) |
| reno | 500 | 20 | 19.3 (219 ms) | 19.3 (223 ms) |
| cubic | 500 | 20 | 19.2 (271 ms) | 19.4 (267 ms) |
| reno | 170 | 20, 200 | 15.7 (91 ms), 3.5 (270 ms) | 15.4 (91 ms), 3.8 (269 ms) |
| cubic | 170 | 20, 200 | 15.0 (104 ms), 4.5 (283 ms) | 15.4 (104 ms), 4.1 (284 ms) |

Where we differ from Linux:

- That kernel had no CoDel, so ours is checked only against the RFC's control law. It spares a packet that has at most 1,500 bytes *ahead* of it
  when it arrives, where the RFC looks at those *behind* it when it leaves. It never marks with ECN, and there is no `fq_codel`.
- A host's own uplink has no queueing discipline: its flows take turns.

Where we differ from Shadow 3.3:

- Its TCP is Reno, and its queue is CoDel with a target of 10 ms and no limit. A scenario written for it gets CUBIC and the fair queue
  here, unless you [ask for Reno and CoDel](../docs/from-shadow.md).
- Even then, our TCP is Linux's in all else, and is quicker than Shadow's. At 20 Mbit/s and a round trip of 100 ms, fetching
  a file took this many milliseconds:

| file | Linux with Reno | Tidelock with its defaults | Shadow |
|---|---|---|---|
| 50 KiB | 412 | 405 | 606 |
| 1 MiB | 961 | 982 | 2,286 |
| 5 MiB | 2,705 | 2,722 | 6,235 |

## Speed beside Shadow

[The first figures](against-2d8b375.md#shadow-without-its-traps) were measured at `5da14ae`.
