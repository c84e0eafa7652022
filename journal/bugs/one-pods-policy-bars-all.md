# One pod's policy barred its whole set

**How it showed.** A policy for `kv-0` stopped a connection to `kv-1`.

**Found by:** an independent test of import.

**Cause.** A label that differs between a workload's pods fitted any value.

**Fix.** If a policy names such a label, ports are worked out for each pod.

**Test.** `network_policies.rs`: the two that begin with `a_policy_for_one_pod`.

**Cost.** None.
