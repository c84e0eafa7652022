# A job waited for good for two stalled workers

**How it showed.** Two workers' disks hung. One had a job and the other raced it, beside an idle healthy worker.

**Cause.** Only a run with one holder could be raced. Nor could a job whose order had been withdrawn for another, or of which the asker had failed any one run.

**Fix.** Once all holders of a run are overdue, an idle worker is given it by the rules for any other run, and for any order that wants it (`dispatch/src/race.rs`). The wait doubles with each holder, and workers that have stalled are asked last.

**Test.** `one_healthy_worker_finishes_a_sweep_however_many_hang`, with 40 drawn cases, and `a_run_that_is_merely_long_takes_few_racers`, in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** A run that takes 100 leases where a second was expected occupies seven idle workers, where it took two.

**Found by:** an independent test of the fleet.
