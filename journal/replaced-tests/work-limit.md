# Replaced tests of the limit of work, and of lean translations

Each was checked by an independent test of the translator and of programs that don't wait. The [limit](../work-limit.md) rose 5.6 times.

| test | before | now | verdict |
|---|---|---|---|
| jobs in `quick_job.c`, `spinner.c`, `patched.c`, `machines`, `past_work` and `automatic` | a share of 2³² units | the same share of 24 × 10⁹ | As strict. The old limit remains for a timed step, and had no test of its exact place: `measuring` has one now |
| `past_work`: an early end waits | 1.5 limits | 1.1 limits | As strict: the counted part is 2.4 × 10⁹ units for 2.1, within the same bounds |
| `computer.c`'s loops | tight | 128 units wide | As strict. One spinner stays tight |
| `automatic`: the limit is exact | within 600,000 units | within 512,000 | Stricter |
| `automatic`: a computation with nobody to wait for | 3 limits | 1.5 limits | As strict: both are over the limit |
| `automatic`: starved and cheated timers | a replay is identical | a run with no hints has the digest | Right, since a replay no longer searches. Each rerun has the cache that is emptied |
| `snapshots` | no hints existed | they are deleted before each run | As strict |
| `past_work`: all ticks land in calls | had to pass 20 ms | unchanged, and must pass 320 ms | As strict. Its job took 0.9 s on a crowded machine, so a processor three times as quick would fail it |
| `processor`, `rewriter.c` and the translator's random programs | | more ways, and lean runs | Only additions. One pass still has each block compare itself |
