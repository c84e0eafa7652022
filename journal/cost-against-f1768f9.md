# What the fixes cost against `f1768f9`

These are from `cargo xtask bench --rounds 1 --against`, three times, for `7a372ea` on an otherwise idle AMD EPYC virtual machine with 32 processors.
The shim's profile had not been renewed. Each figure is the median of three, and each share has its range.

| case | unit | `f1768f9` | `7a372ea` | share |
|---|---|---|---|---|
| `main/32-workers`, the full Driftnet | s | 3.46 | 3.52 | 1.00 (0.88 to 1.04) |
| `main/start` | core-s | 5.35 | 5.06 | 1.02 (0.95 to 1.08) |
| `servers/redis` | core-s | 1.38 | 1.62 | 1.03 (1.01 to 1.32) |
| `servers/rust` | core-s | 0.27 | 0.28 | 1.04 (0.82 to 1.07) |
| `servers/go` | core-s | 0.56 | 0.57 | 1.02 (1.02 to 1.07) |
| `servers/java` | core-s | 6.51 | 6.31 | 0.96 (0.93 to 1.00) |
| `servers/node` | core-s | 3.68 | 3.57 | 0.97 (0.88 to 1.05) |
| `servers/erlang` | core-s | 1.45 | 1.51 | 0.99 (0.86 to 1.14) |
| `servers/python` | core-s | 1.40 | 1.51 | 1.06 (0.99 to 1.16) |
| `servers/etcd` | core-s | 1.94 | 1.78 | 0.96 (0.91 to 0.97) |
| `examples/tor` | core-s | 8.55 | 9.04 | 0.99 (0.95 to 1.06) |
| `examples/etcd-chaos` | core-s | 6.97 | 7.51 | 1.20 (0.95 to 1.27) |
| `commands/small/sweep` | s | 0.88 | 0.89 | 0.98 (0.93 to 1.13) |
| `commands/small/verify-store` | s | 0.43 | 0.40 | 0.92 (0.92 to 1.04) |

Three rounds show no cost beyond their noise, though etcd under chaos may have one.

The same was done for `a1fb8d6`, with its profile renewed and each crate built in two units. The machine's host was busy in the third round, which slowed both builds.

| case | unit | `f1768f9` | `a1fb8d6` | share |
|---|---|---|---|---|
| `main/32-workers`, the full Driftnet | s | 3.68 | 3.40 | 0.95 (0.90 to 0.98) |
| `main/start` | core-s | 7.35 | 7.69 | 1.00 (1.00 to 1.05) |
| `servers/redis` | core-s | 1.36 | 1.45 | 1.03 (0.84 to 1.07) |
| `servers/rust` | core-s | 0.28 | 0.28 | 0.98 (0.93 to 1.08) |
| `servers/go` | core-s | 0.60 | 0.57 | 0.90 (0.80 to 1.02) |
| `servers/java` | core-s | 6.94 | 5.93 | 0.94 (0.85 to 0.97) |
| `servers/node` | core-s | 3.43 | 4.26 | 1.05 (0.98 to 1.24) |
| `servers/erlang` | core-s | 1.93 | 1.93 | 1.03 (1.00 to 1.15) |
| `servers/python` | core-s | 1.43 | 1.33 | 0.94 (0.93 to 0.96) |
| `servers/etcd` | core-s | 1.80 | 1.57 | 0.84 (0.76 to 0.94) |
| `examples/tor` | core-s | 8.57 | 8.27 | 1.01 (0.96 to 1.01) |
| `examples/etcd-chaos` | core-s | 7.67 | 7.85 | 0.93 (0.89 to 1.13) |
| `commands/small/sweep` | s | 0.90 | 0.80 | 0.90 (0.84 to 1.15) |
| `commands/small/verify-store` | s | 0.44 | 0.41 | 0.94 (0.93 to 0.98) |

And for `985a8513`, with a profile that was 6% stale. Only two small fixes came after it. A share is the median of the rounds' own.

| case | unit | `f1768f9` | `985a8513` | share |
|---|---|---|---|---|
| `main/32-workers`, the full Driftnet | s | 3.63 | 3.74 | 1.03 (0.91 to 1.10) |
| `main/start` | core-s | 5.66 | 5.52 | 1.02 (0.97 to 1.04) |
| `servers/redis` | core-s | 1.93 | 1.48 | 1.02 (0.73 to 1.08) |
| `servers/rust` | core-s | 0.45 | 0.42 | 0.89 (0.83 to 1.02) |
| `servers/go` | core-s | 0.56 | 0.57 | 1.02 (0.97 to 1.14) |
| `servers/java` | core-s | 6.06 | 6.30 | 1.04 (1.02 to 1.08) |
| `servers/node` | core-s | 3.56 | 3.85 | 0.94 (0.84 to 1.14) |
| `servers/erlang` | core-s | 1.46 | 1.42 | 1.01 (0.81 to 1.02) |
| `servers/python` | core-s | 1.32 | 1.42 | 1.05 (0.97 to 1.08) |
| `servers/etcd` | core-s | 2.14 | 1.84 | 0.88 (0.86 to 0.90) |
| `examples/tor` | core-s | 17.8 | 17.7 | 1.02 (0.96 to 1.04) |
| `examples/etcd-chaos` | core-s | 6.87 | 7.45 | 1.08 (1.04 to 1.08) |
| `commands/small/sweep` | s | 0.82 | 1.04 | 1.21 (1.11 to 1.41) |
| `commands/small/verify-store` | s | 0.41 | 0.43 | 1.05 (0.92 to 1.05) |

A small sweep takes 0.2 s more, and etcd under chaos 8%. Neither was traced to one fix.

The manual's steady figures are of one round for `bd1df3f1`, whose profile was 5% stale. Two more rounds ran out of time, on a busy host.

| case | unit | `f1768f9` | `bd1df3f1` | share | screened: `f1768f9`, `bd1df3f1` |
|---|---|---|---|---|---|
| `main/sweep` | s | 53.5 | 52.4 | 0.98 | 48.5, 32.7 |
| `main/steady` | core-s a simulated second | 1.12 | 1.08 | 0.97 | 1.16, 0.75 |
| `main/5ms` | the same | 2.93 | 3.45 | 1.18 | 2.98, 1.75 |
| `main/regions` | the same | 4.75 | 5.27 | 1.11 | 4.89, 2.83 |

So short latencies may have become dearer by a tenth or more. One round can't tell that from noise.

MongoDB and .NET both pass with the default execution at `8394d7a7`. In single runs on a busy machine, they took 12.5 and 15.2 core-s, against 14.1 and 15.7 at `f1768f9`.

**The binary** had grown from 61.7 MB to 69.3, past its test's 64 MiB. The limit stayed. Two units for every crate, where only seven had them, took 4.4 MB off, and a fresh profile 2.3 more, since unguided code is inlined without regard to size.
Driftnet was measured in two units too, but has its sixteen back: with two, gdb couldn't show the variable that the tutorial prints.

The one large cost is that of [a loop that polls and counts](fixed-prices.md), which none of these cases has.

**Not measured:** Driftnet with such a relay, shelves that sync for themselves, a hunt's commit of its chosen runs, probes that last for the whole run, and repairs.
