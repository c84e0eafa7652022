# Replaced tests of processors and timers

Each was checked by an independent test of files and processors.

| test | before | now | verdict |
|---|---|---|---|
| `past_work`: a job that polls for input | exit 0 at 150 ms | exit 3 | Stricter: a pass became a stop |
| `past_work`: a relay that counts its rounds | exit 0 under `auto` | exit 3, and 0 when counted | The price of the row above, and a listed bug. Nothing has come to pass |
| `cpu_timers`: far timers and limits | count nothing | are counted, and fire | Stricter: the old rows demanded a false pass |
| the limit `cpu-timers-are-silent` | `native` and `auto` | `native` | Right: an ordinary test covers `auto` |
| `processor`: a machine without AVX-512 | any status but 0 | exit 4, with the name | Stricter. That branch was only read, not run |
