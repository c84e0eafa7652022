# An estimate of memory refused a sweep that would have fitted

**How it showed.** A large submitter said that 1,000 small processes take over 12 GiB. A worker of 2 GiB, on which they take 0.5, was refused them, and the sweep exited with 4.

**Cause.** The census counted the shim's code once for each guest while the sum was harmless on that machine, and the figure became the fleet's.

**Fix.** A sweep's census always looks once at what all guests share. The first try kept that answer for the guest, which was stale once it forked. And an estimate only chooses among workers: one that seems too small leaves a sweep to a larger one that is present and well, and otherwise tries it.

**Test.** `a_worker_that_seems_too_small_tries_a_sweep_that_no_other_takes` in `workers/team.rs`. It and its neighbour replace a test that required the refusal.

**Cost.** A sweep that really fits on no worker ends only after it has been tried.

**Found by** an independent test of the fleet.
