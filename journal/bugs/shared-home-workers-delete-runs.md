# Workers that shared a home on NFS removed each other's runs

**How it showed.** With the manual's line for Slurm nearly no run finished, and the sweep exited with 4.

**Cause.** A worker removed each scratch folder that it could lock, and on NFS a lock on a directory holds only on its own machine.

**Fix.** A scratch folder is now an ordinary draft (`untrusted/src/drafts.rs`), whose name has the boot. One of another boot is removed only after a week. The second way of cleaning up is deleted. Workers of 0.11.0 don't know the new names, and leave them alone.

**Test.** `a_worker_removes_no_runs_of_another_machine_that_shares_its_cache` in `workers/team.rs`.

**Cost.** What a power cut leaves stays for a week. What a killed worker of 0.11.0 has left stays until the cache is emptied.

**Found by** an independent test of the fleet.
