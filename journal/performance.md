# Measuring, and what didn't help

The figures are in [docs/performance.md](../docs/performance.md).

## Timing the steady state

The first method took the difference between two runs that stop at different times. Starting costs 5 s and varies by
seconds, and all of that landed in the difference: three rounds of one commit gave 0.41, 0.30 and 0.35 R, and a spinner
seemed to change the wall time by -17%, +25% and -5%.

No guest can see real time, but the engine opens a real file when a guest first reads it. So an extra host now reads a
file at each end of the stretch, and the benchmark watches with `inotify`. It needs nothing of Tidelock, so it works on
the baseline too. The same commit then gave 0.31, 0.34 and 0.32 R.

To save time we ran several rows at once, on separate processors. That was a mistake for ratios: the spinner's run, which
came after the others had finished, took 0.77 to 0.85 of the time of the plain run that had company. The command now takes a
lock on the machine. Even so two runs differ by more than the spinner's bound of 10%, so that row is now one run, in which
a spinner comes and goes every 250 ms, and the twenty stretches with it are compared with the twenty between them.

## Prefetching at a wake-up

On a busy machine two runs can't be compared to a few percent. So we compared within one run, at 5 ms: the 3,000 clients
are alike, each eighth of them got another method, and we added up their CPU over the same 12 s.

| heap | nothing | a line of 16 pages | and all of 8 KiB | of 24 KiB | of 48 KiB | of 64 KiB |
|---|---|---|---|---|---|---|
| with the mailbox | 531 ms | 499 | 501 | 499 | 502 | |
| with both stacks too | | **484** | | 499 | | 490 |

We had expected to halve the kernel's time, by fetching the heap in one stream. It gained 9% of the clients' third of the run,
which whole runs don't show, and we put that down to the TLB. That was wrong: see [Waking a host](waking.md).

## Reaping

`wait4` on a process group goes through all children, so reaping thousands looked quadratic. Waiting for the oldest first
changed nothing at 3,900 (0.4% to 0.8% of samples before, 0.4% to 1.0% after), and was taken out again. We also feared
for Linux's futex table at 30,000 processes, but a syscall there costs 1.03 times what it does at 3,900.

## A profiler with no clock

The shim may read no clock, and `perf_event_open` is often forbidden. A CPU timer with a usual period would never fire in
a client that gets 3 ms in its life. With a period of 1 µs it fires at every tick that finds the process running, which
is a fair sample. The first version used `setitimer`, and put 14 s of a 49 s run down to making and ending processes:
Linux adds a tick to that timer's first period, so each of 3,900 processes lost its first sample. With `timer_create` the
figure is 2.1 s.

## The table at `81e91ad`

This was the whole table before packing. **R** is one round trip to a central simulator, as
`bench/handoff_model.c` measures it in the same round.

![Each figure against its target, for the baseline commit and `81e91ad`](performance.svg)

| figure | unit | baseline | median (range) | target | |
|---|---|---|---|---|---|
| R, a round trip to a central simulator | µs | 10.9 (9.8 to 12.1) | 9.46 (9.31 to 9.53) |  |  |
| Driftnet, one worker: CPU a syscall | R | 0.34 (0.27 to 0.34) | 0.27 (0.26 to 0.28) | ≤ 0.33 | met |
| Driftnet, one worker: CPU a simulated second | s | 1.58 (1.42 to 1.96) | 1.22 (1.19 to 1.26) |  |  |
| Driftnet: trace a syscall or packet | bytes | 9.25 (9.25 to 9.25) | 9.25 (9.25 to 9.25) | ≤ 16 | met |
| every latency at 5 ms: CPU a syscall | R | 0.75 (0.67 to 0.81) | 0.65 (0.61 to 0.68) | ≤ 0.6 | **missed** |
| 12 regions: CPU a syscall | R | 1.03 (1.03 to 1.07) | 1.19 (1.01 to 1.20) | ≤ 0.6 | **missed** |
| Driftnet on 8 cores: speed | x one worker | 3.67 (3.12 to 4.07) | 5.24 (4.70 to 6.13) | ≥ 6.5 | **missed** |
| Driftnet on 32 cores: speed | x one worker | 3.66 (3.33 to 3.82) | 8.18 (6.95 to 8.55) | ≥ 16 | **missed** |
| Driftnet with a spinner: wall time | x without | 0.99 (0.98 to 1.00) | 0.98 (0.97 to 0.99) | ≤ 1.1 | met |
| recv giving EAGAIN, glibc | x native | 0.46 (0.42 to 0.66) | 0.45 (0.42 to 0.46) | ≤ 1 | met |
| recv giving EAGAIN, musl | x native | 0.44 (0.42 to 0.46) | 0.39 (0.37 to 0.41) | ≤ 1 | met |
| recv giving EAGAIN, Go | x native | 0.52 (0.51 to 0.54) | 0.46 (0.46 to 0.47) | ≤ 1 | met |
| a clock read | x native | 1.48 (1.46 to 1.70) | 1.42 (1.41 to 1.43) | ≤ 2 | met |
| a futex hand-over | R | 0.083 (0.062 to 0.086) | 0.058 (0.057 to 0.060) | ≤ 0.1 | met |
| one TCP stream, scaled to R = 6 µs | GB/s | 1.23 (1.22 to 1.30) | 1.33 (0.98 to 1.41) | ≥ 1 | met |
| starting 3,900 processes, scaled to R = 6 µs | s | 2.44 (2.43 to 2.79) | 2.10 (2.00 to 2.39) | ≤ 3 | met |
| the same, with ending them and storing the run | s | 3.20 (3.16 to 3.61) | 2.87 (2.68 to 3.24) |  |  |
| memory a process, above the program's own | KiB | 223 (220 to 224) | 218 (214 to 219) | ≤ 250 | met |
| Driftnet: all memory | GiB | 1.54 (1.53 to 1.54) | 1.52 (1.51 to 1.52) | ≤ 4 | met |
| small Driftnet: memory after an hour | x after 6 min | 1.00 (1.00 to 1.00) | 1.00 (1.00 to 1.00) | ≤ 1.05 | met |
| 30,000 processes: CPU a syscall | x at 3,900 |  | 0.97 (0.93 to 0.98) | ≤ 1.5 | met |
| an idle day of 3,900 hosts: CPU | x its events in 87 ms | 1.18 (1.18 to 1.19) | 1.06 (1.05 to 1.22) | ≤ 1.25 | met |
| the Tor example: CPU | s | 13.4 (13.1 to 14.8) | 12.4 (11.6 to 12.8) |  |  |
| the Go example: CPU | s | 0.99 (0.95 to 1.00) | 0.94 (0.87 to 0.96) |  |  |
| the Python example, without `keep_times`: CPU | s | 1.73 (1.53 to 1.88) | 1.74 (1.40 to 1.98) |  |  |

The [baseline](baseline.md), `f8f3e98`, and `81e91ad` took turns for three rounds each, alone on one 32-processor AMD
EPYC virtual machine. The trace is on and stored, guests' CPU is counted, and every program checks its answers. The samples are
`baseline.txt` and `81e91ad.txt` in `bench/results`. The bounds on flatness and on the idle day are our own reading of "flat" and "follows events".

**R is a rough yardstick.** It happened to be 15% higher in the baseline's rounds, which flatters those: in microseconds the regions
cost the same in both. And it doesn't carry over to every machine. On a busy Intel Xeon where R was 5.5 µs, Driftnet took 1.1 to
1.3 s a simulated second, which is 0.4 to 0.5 R and misses the target, and up to 1.85 s when that machine was busier still.

### The rows that it missed

**Real time on one core** is missed by a fifth, although the cost of a syscall meets its target. The profile is flat: programs 14%,
switching and prefetching 26%, the simulated kernel and network 35%, the trace 15%, routing 10%.

**Short latencies.** A host can put its work off only for as long as nobody can hear it. With Driftnet's own latencies a wake-up
serves some 25 syscalls; at 5 ms it serves about 5, and in the regions, whose shortest path is 2 ms, about 3. Each wake-up starts
with cold caches, and in both rows nearly half of the time goes to Linux's switch and to the first misses after it. In the regions
the target would leave a wake-up less than a hand-over costs in `handoff_model` itself. [Waking a host](waking.md) has the designs that we tried.

**Many cores.** Both rows vary with the machine. Later runs on two more gave 5.6x to 7.4x on 8 cores, with a median of 6.4x. There
the workers are 98% busy, and eight *separate* runs slow each other by 7% to 21% too. Beyond 16 workers the busiest relay sets the
pace, since one host can't run in parallel, and half of 32 workers are idle. Since the table was made, workers that aren't needed
stand by, which gives 8.4x to 9.3x on 32. [When hosts run](scheduling.md) has the schedules that we tried.

## Measuring the small rows again

We measured `5da14ae` and `a0bb2d3` in turn, for three rounds of at most 137 s each. Calls and bulk TCP had gained, and a process took 8% more
memory, which [Cold turns](cold-turns.md) had seen too. Two mistakes of ours cost rows:

- To save time we installed only some of `tests/packages.txt`, and left out BusyBox. The Tor example's scripts need it, and exited with 127 under both
  builds. The three examples are one row, so none of them got a figure.
- The rows that ran took under 90 s, but we had split them over three commands, and some 45 s of a round went outside the rows. The row of
  30,000 processes came last and never finished. In the first round of `a0bb2d3` the memory row didn't finish either, and we didn't find out why.
  We later built that commit again, and ran the row with its own harness. It finished three times of three, in 44 to 52 s on a busy machine, with much the same figures. A round had only some 2 s to spare,
  so its limit very probably cut the row. That is not proved.

## The tables at `4675285` and `a0bb2d3`

Every figure here comes from an otherwise idle 32-processor AMD EPYC virtual machine, unless it says otherwise. The trace is stored, and
guests' CPU is counted. Both tables compare with commit `5da14ae`, which is before packing, the chunked trace and the shim's profile.
The builds took turns for three rounds, so that they met the same noise. The median decides whether a target is met.

### Large runs and sweeps

`bench/costs.py` measured these at `4675285`. The first column is the median for `5da14ae`. The others are shares of it, one for each round.
Times are for a simulated second, and CPU is on one worker. That was before packed runs were [confirmed](../docs/performance.md#packing), which
[takes 1.4 to 2 times the CPU](bugs/pack-far-pointer.md) of the packed figures here. So today `--pack` misses its targets for time.

| | `5da14ae` | with `--pack` | target | without | target |
|---|---|---|---|---|---|
| the full Driftnet: CPU | 1.19 s | 0.62, 0.65, 0.65 | 0.6, **missed** | 0.82, 0.86, 0.85 | 0.85, **missed** by 0.002 |
| every latency at 5 ms: CPU | 2.88 s | 0.54, 0.54, 0.54 | 0.5, **missed** | 0.93, 0.90, 0.92 | 0.95, met |
| the 12 regions: CPU | 4.51 s | 0.45, 0.46, 0.44 | 0.45, just met | 0.91, 0.90, 0.90 | 0.95, met |
| `bench/gossip.yaml`: CPU | 3.87 s | 0.39, 0.36, 0.35 | 0.6, met | 0.97, 0.94, 0.95 | 0.95, just met |
| the full Driftnet, `--strict-lockstep`: CPU | 4.10 s | | | 0.92, 0.88, 0.89 | 1, met |
| 5 ms, `--strict-lockstep`: CPU | 4.40 s | | | 0.89, 0.87, 0.90 | 1, met |
| the regions, `--strict-lockstep`: CPU | 5.18 s | | | 0.90, 0.88, 0.87 | 1, met |
| 5 ms on 8 workers: wall time | 0.547 s | 0.70, 0.68, 0.67 | 0.75, met | 0.95, 0.93, 0.93 | 1, met |
| 5 ms on 32 workers: wall time | 0.261 s | 0.92, 1.09, 0.93 | 0.75, **missed** | 1.06, 0.97, 1.00 | 1, **missed** by 0.003 |
| the full Driftnet on 8 workers: wall time | 0.173 s | 0.81, 0.84, 0.81 | 1, met | 0.87, 0.84, 0.84 | 1, met |
| the full Driftnet on 32 workers: wall time | 0.142 s | 0.73, 0.74, 0.80 | 1, met | 0.73, 0.72, 0.77 | 1, met |
| starting and ending 3,900 processes: CPU in all | 4.21 s | 0.78, 0.83, 0.79 | 0.8, met | 1.05, 1.06, 1.06 | 1, **missed** |
| a seed of `/bin/true` in a local sweep: CPU | 26.6 ms | 0.31, 0.34, 0.32 | 0.3, **missed** | 0.30, 0.34, 0.32 | 0.3, **missed** |
| a seed of the small Driftnet: CPU | 208 ms | 0.66, 0.66, 0.64 | 0.5, **missed** | 0.78, 0.78, 0.76 | 0.6, **missed** |
| the full Driftnet: memory after 15 s | 1.59 GiB | 0.82, 0.82, 0.82 | 1, met | 1.09, 1.09, 1.09 | 1, **missed** |

Packed on one worker, the full Driftnet takes 8 process ids, against a target of 20; unpacked it takes 3,905. The trace of its first 15 s,
the start included, takes 4.86 bytes for a syscall or packet, down from 9.65, against a target of 5. At `d3ac5ad` the steady state took 4.22, or
3.77 at 5 ms, 3.80 in the regions and 5.63 for gossip.

Starting and the seeds are each the best of three in a round. Gossip is 2,500 hosts that use UDP with latencies under 0.5 ms. Small versions
of it and of Driftnet are among the runs that [guide the compiler](guided-shim.md).

`--strict-lockstep` advances all hosts together, in windows of the smallest latency. That wakes a host for nearly every event, even one
that nobody can hear for 300 ms, and costs 3.6 times the default on the full Driftnet. The default wakes a host only when it would hold
the others up, and gives the same digest.

A sweep of seeds 1 to 12 of `examples/driftnet/chaos.yaml`, with `--pack --jobs 6`, took 73 s at `d3ac5ad` on the same kind of machine. In 11 seeds a client failed, after
a median of 22 core-seconds (19 to 32). The seed that passed took 33.

### Single calls, idle time and memory

`cargo xtask bench` measured these without `--pack`, and each round's figure is shown. **R** is one round trip to a central simulator, as
`bench/handoff_model.c` measures it in the same round. It is a rough yardstick, which doesn't carry over to every machine.

| | unit | `5da14ae` | `a0bb2d3` | target | change in the median |
|---|---|---|---|---|---|
| R, a round trip to a central simulator | µs | 9.48, 9.74, 9.04 | 9.32, 9.82, 9.13 |  |  |
| `recv` giving `EAGAIN`, glibc | x native | 0.43, 0.40, 0.41 | 0.36, 0.41, 0.36 | ≤ 1 | better |
| `recv` giving `EAGAIN`, musl | x native | 0.42, 0.44, 0.41 | 0.36, 0.37, 0.36 | ≤ 1 | better |
| `recv` giving `EAGAIN`, Go | x native | 0.50, 0.48, 0.51 | 0.43, 0.45, 0.42 | ≤ 1 | better |
| a clock read | x native | 1.68, 1.50, 1.62 | 1.35, 1.43, 1.36 | ≤ 2 | better |
| a futex hand-over | R | 0.067, 0.062, 0.062 | 0.055, 0.055, 0.057 | ≤ 0.1 | better |
| one TCP stream, scaled to R = 6 µs | GB/s | 1.27, 1.24, 1.23 | 1.61, 1.51, 1.59 | ≥ 1 | better |
| the full Driftnet with a program that spins on the clock: wall time | x without | 0.97, 0.98, 0.98 | 1.01, 0.99, 1.00 | ≤ 1.1 | **worse** by 2% |
| an idle day of 3,900 hosts: CPU | x the same events in 87 ms | 1.01, 1.05, 1.11 | 1.00, 1.14, 1.09 | ≤ 1.25 | **worse** by 4%, but the ranges overlap |
| memory for a process, above the program's own | KiB | 213, 217, 216 | 236, 231 | ≤ 250 | **worse** by 8% |
| the full Driftnet: most memory in the first 5 s | GiB | 1.51, 1.52, 1.51 | 1.59, 1.57 | ≤ 4 | **worse** by 4% |
| the small Driftnet: memory after an hour | x after 6 min | 1.00, 1.00, 1.02 | 1.00, 1.00 | ≤ 1.05 | the same |

Every round meets its target. Calls and TCP have become faster, but **memory has regressed**: a process takes about 17 KiB more than it did.
The spinner's ratio is higher in every round too, although at 1.00 a spinner still costs no time that we can measure. The memory rows have two
rounds at `a0bb2d3`, because the first didn't finish, and we don't know why. The samples are in `bench/results`.

Two rows have no figure at `a0bb2d3`, so we can't say that they are no worse:

- **30,000 processes.** At `81e91ad`, a syscall cost 0.97 (0.93 to 0.98) times as much as with 3,900, against a target of 1.5.
- **The examples.** At `81e91ad`, the Tor example took 12.4 s of CPU, the Go example 0.94 s, and the Python example 1.74 s without `keep_times`.
  A few commits before `4675285`, Tor took 0.97, 0.95 and 0.95 of `5da14ae`'s 15.5 s, with both builds sharing a processor of a busy Intel Xeon.

## Against `77cac5d`, at `ccb4f7d`

The builds took turns on an idle AMD EPYC of family 25, with 32 processors and 32,768 process ids. The shim's profile was stale. The steady rows ran three at a time, and are
a long run less a short one, so they are noisy. A deadline cut off the third round of the sweeps and of the screened rows. **Every target was missed.**

| | `77cac5d` | share, by round | target |
|---|---|---|---|
| 32 seeds of 20 s: wall time | 172.6, 168.9, 171.5 s | 0.31, 0.34 | 0.25 |
| the same: CPU | 1,030, 1,009, 1,026 s | 1.47, 1.53 | |
| the same with `--screen`: wall time | | 0.20, 0.20 | 0.17 |
| one run on 32 workers: wall time | 4.32, 3.65, 4.05 s | 0.70, 0.84, 0.78 | 0.7 |
| starting and ending: CPU | 5.58, 6.10, 5.80 s | 0.88, 0.82, 0.92 | 0.6 |
| a steady second | 1.34, 1.16, 1.24 s | 0.88, 1.03, 0.97 | 0.75 |
| at 5 ms | 3.70, 3.15, 3.32 s | 0.84, 0.95, 0.99 | 0.6 |
| in the regions | 4.92, 4.69, 4.89 s | 0.91, 0.65, 0.61 | 0.6 |
| screened | | 0.54, 0.68 | 0.55 |
| screened, at 5 ms | | 0.41, 0.48 | 0.4 |
| screened, in the regions | | 0.33, 0.37 | |

Nearly all of the sweep's gain is from filling the machine. A seed on five workers takes 47 core-seconds, and on one 32, so a third of the sweep is now the cost of running in parallel.
A steady second is still about 2.7 times its roofline of 0.37. Real programs can now be timed with `cargo xtask bench --against`, since timing only Driftnet had let their cost double unseen.
