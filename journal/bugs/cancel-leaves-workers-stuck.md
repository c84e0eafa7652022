# A cancelled sweep kept its workers

**Found by:** an independent test of the fleet.

**How it showed.** One seed looped for hours, and racing spread it to every idle worker. After `--cancel` the fleet still served nobody.

**Cause.** A job was ended only when its runs had results.

**Fix.** It is also ended once its order is withdrawn, no other wants any of its runs, and it has lasted a lease.

**Test.** `a_seed_that_spins_leaves_its_worker_once_its_sweep_is_cancelled` in `tests/tests/workers/hunts.rs`.

**Cost.** What such a job has not stored yet is lost.
