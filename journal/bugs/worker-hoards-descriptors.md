# A worker ran out of descriptors after many short sweeps

**Found by:** an independent test of the fleet.

**How it showed.** After some 930 sweeps in ten minutes, sound seeds were set aside with `Too many open files`.

**Cause.** A worker kept each sweep's locked scratch folder for ten minutes.

**Fix.** It keeps those of the latest 64 idle sweeps.

**Test.** `a_worker_remembers_only_its_busy_sweeps_and_the_latest_others` in `crates/fleet/src/jobs/worker.rs`.

**Cost.** A worker that takes turns among more sweeps checks their files again for each job.
