# A copy of a running cluster said "ready", and led to the original

**How it showed.** None of the copy's servers could listen. A sweep with its `fleet.json` was confirmed, and wasn't in it.

**Cause.** `cluster` took an answer from any keeper at the plan's addresses.

**Fix.** It first waits until each of its own servers has logged that it has its port, and it ends when all its servers have.

**Test.** `a_copy_of_a_running_cluster_is_never_called_ready` in `tests/tests/fleet/cluster.rs`.

**Cost.** None.

**Found by:** an independent test of the operator's tools.
