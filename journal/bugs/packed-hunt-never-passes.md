# A packed hunt made second runs that could not fit

**Found by:** an independent test of hunts.

**How it showed.** With 120 hosts and 100 process ids, `hunt --pack` ended with 4 at its first rerun. With `--screen` it named no failure.

**Cause.** Every second run was unpacked.

**Fix.** Where the ids admit no unpacked run, a second run is packed and confirmed, and the command says so once.

**Test.** `second_runs_are_packed_where_no_other_fits` in `tests/tests/machines_trouble.rs`.

**Cost.** Such a rerun still finds nondeterminism, but compares packing only with its own confirmation.
