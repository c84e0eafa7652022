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
