# A seed that had failed once was left to a hung worker

**How it showed.** One of two workers had a hung disk. A run was killed once on the other, and was never made.

**Cause.** A seed was left to any worker that called and hadn't tried it, for any length of time, and no worker could race a seed that it had tried.

**Fix.** A worker is *stalled* from when a job of its own is overdue until it ends one. A seed is left to it for one more lease, for 8 after the asker's second failure, and for 27 after its third (`sweep/src/blame/mod.rs`). [Races](two-stalled-workers.md) follow the same rule. A plain time limit was rejected: a sick worker would use up a seed's tries while the healthy ones were busy with long runs.

**Test.** `one_healthy_worker_finishes_a_sweep_however_many_hang` in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** A seed can be set aside on the word of one worker, if all others have been stalled for 27 leases.

**Found by:** an independent test of hunts and sweeps.
