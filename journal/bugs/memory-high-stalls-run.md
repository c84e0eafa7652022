# A run under `memory.high` was throttled, and never parked pages

**How it showed.** With no swap, a run that needed more than its group's `memory.high` almost stood still, and nothing said why. Under the same `memory.max` it passed.

**Cause.** Only `memory.max` and `memory.limit_in_bytes` were read.

**Fix.** `memory.high` is a limit like those, in the group and in its ancestors.

**Test.** A case of the faked control groups in `machines.rs`.

**Cost.** A run no longer goes above `memory.high` with the help of swap. It parks pages, or exits with 4.

**Found by:** an independent test of hunts under a machine's limits.
