# `fleet install` left a bucket's members without its variables

**Found by** an independent test of the fleet.

**How it showed.** It exited with 0, and the keeper could never start.

**Cause.** The units read no environment.

**Fix.** They read `/etc/tidelock/ROLE.env`. The first install writes that from its own `AWS_` variables, or refuses. An upgrade leaves it alone, so that an operator's own key doesn't replace a worker's.

**Test.** `a_buckets_variables_are_installed_once_and_privately` in `fleet/installing.rs`.
