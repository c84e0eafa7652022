# `shrink` couldn't leave out a host if a default variable named its group

**How it showed.** With `{count:db}` in the `environment` of `host_option_defaults`, each variant with fewer hosts was refused as ``unknown host `db` ``.

**Cause.** The hosts were written one by one, with their values, but the defaults kept the placeholder.

**Fix.** The defaults' variables are then left out.

**Test.** `round_trip::a_host_that_leaves_its_group_keeps_what_it_runs_and_sees`, in the scenario's crate.

**Cost.** None.

**Found by:** that property test.
