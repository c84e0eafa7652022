# What the fixes cost

`b49ecbf` and `cebcdd4` took turns for three rounds on an idle AMD EPYC with 32 processors. Each cell is the median, with the range. The runs are of
`examples/driftnet/full.yaml` for 10 simulated seconds, with seed 1, on one worker, start included. The sweep has 500 seeds of `/bin/true`, with `--jobs 4`, into a folder.

| | `b49ecbf` | `cebcdd4` | ratio |
|---|---|---|---|
| Driftnet: CPU | 14.3 s (14.0 to 15.8) | 15.3 s (15.3 to 17.0) | 1.07 |
| the same with `--pack` | 11.4 s (10.9 to 12.2) | 12.0 s (11.8 to 12.1) | 1.05 |
| its packets | 1,847,257 | 2,031,641 | 1.10 |
| the sweep: CPU | 5.1 s (2.6 to 7.7) | 6.6 s (5.6 to 11.0) | 1.30 |
| the sweep: wall time | 1.77 s (1.13 to 2.19) | 1.82 s (1.45 to 2.36) | 1.03 |
| the binary | 44 MiB | 46.5 MiB | 1.06 |

The ranges of the times overlap, but in each round the newer build took more CPU for the unpacked run and for the sweep. The likely reason for the extra packets is that TCP now
[acknowledges as Linux does](bugs/read-sends-no-ack.md). The tables of [the page on performance](../docs/performance.md) were not measured again, nor was a sweep into a store of several nodes.

The later fixes were measured in the same way, at `048b880`. This machine was noisier.

| | `b49ecbf` | `048b880` | ratio |
|---|---|---|---|
| Driftnet: CPU | 19.9 s (14.6 to 20.0) | 17.6 s (16.6 to 21.6) | 0.88 |
| the same with `--pack` | 14.2 s (10.2 to 18.7) | 22.9 s (21.5 to 30.1) | 1.61 |
| the sweep: CPU | 4.3 s (4.1 to 4.5) | 6.4 s (6.2 to 8.0) | 1.51 |
| the sweep: wall time | 1.83 s (1.49 to 1.86) | 1.76 s (1.66 to 2.40) | 0.96 |
| the binary | 44 MiB | 44 MiB | 0.99 |

The packets are as above. The ranges of the unpacked run overlap, so its ratio shows nothing. A packed run now [runs each host again](../docs/performance.md#packing), and takes more CPU than an unpacked one.
The binary had outgrown its limit of 48 MiB, and two crates now have fewer units of code generation.

And again at `49ea4ce`, with the CPU time of the whole idle machine:

| | `b49ecbf` | `49ea4ce` | ratio |
|---|---|---|---|
| Driftnet: CPU | 15.2 s (14.8 to 16.5) | 18.4 s (16.8 to 18.6) | 1.21 |
| the same with `--pack` | 10.9 s (10.7 to 11.2) | 23.3 s (22.5 to 25.0) | 2.14 |
| the sweep: CPU | 5.8 s (4.7 to 6.2) | 6.3 s (6.1 to 7.5) | 1.08 |
| the sweep: wall time | 1.39 s (1.06 to 1.51) | 1.59 s (1.51 to 1.82) | 1.15 |
| the binary | 44.3 MiB | 45.4 MiB | 1.03 |

The packets are as above. This time the ranges of the unpacked run don't overlap.

And at `0698d1e`, after the next fixes:

| | `b49ecbf` | `0698d1e` | ratio |
|---|---|---|---|
| Driftnet: CPU | 17.0 s (16.7 to 18.0) | 20.1 s (18.7 to 20.5) | 1.18 |
| the same with `--pack` | 12.2 s (11.0 to 12.6) | 25.3 s (23.6 to 25.8) | 2.07 |
| the sweep: CPU | 6.6 s (6.1 to 6.9) | 7.3 s (7.1 to 7.6) | 1.10 |
| the sweep: wall time | 1.59 s (1.50 to 1.63) | 1.81 s (1.74 to 1.89) | 1.14 |
| the binary | 44.3 MiB | 46.2 MiB | 1.04 |

And at `890a8c3`, after the testers' finds:

| | `b49ecbf` | `890a8c3` | ratio |
|---|---|---|---|
| Driftnet: CPU | 16.1 s (15.2 to 17.8) | 18.6 s (18.1 to 19.0) | 1.15 |
| the same with `--pack` | 11.0 s (10.2 to 12.1) | 24.5 s (24.1 to 24.6) | 2.23 |
| the sweep: CPU | 6.3 s (5.5 to 6.4) | 7.6 s (6.6 to 8.1) | 1.21 |
| the sweep: wall time | 1.48 s (1.21 to 1.52) | 1.84 s (1.59 to 1.99) | 1.24 |
| the binary | 44.3 MiB | 47.3 MiB | 1.07 |

The shim's profile was not renewed for that build. Driftnet has no [page in doubt](bugs/missed-instruction-in-file.md), so it doesn't show what those cost.

[The changelog](../CHANGELOG.md) has what the fixes cost in availability and formats, and [each bug's entry](bugs/README.md) has its own cost.
