# The first run of a hunt of 0.1.0 was never made again

**How it showed.** After an upgrade, that run's copies were lost. The fleet stayed not whole, though the run was the hunt's failure.

**Cause.** The dispatcher repairs [only what an owner has asked for](worker-orders-runs.md), and no order of 0.1.0 names a hunt's first run.

**Fix.** It also counts the runs that the sweep's layers name, which only an owner can commit (`dispatch/src/office.rs`).

**Test.** `a_lost_run_that_only_a_layer_names_is_made_again` in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** A sweep's layers are read each time that it wakes. Not measured.

**Found by:** an independent test of the fixes to stores and fleets.
