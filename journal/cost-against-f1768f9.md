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

The one large cost is that of [a loop that polls and counts](fixed-prices.md), which none of these cases has.

**Not measured:** Driftnet with such a relay, shelves that sync for themselves, a hunt's commit of its chosen runs, probes that last for the whole run, and repairs.
