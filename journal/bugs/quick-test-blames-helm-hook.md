# A quick test was blamed for a Helm hook

**How it showed.** A run that ended within 2 s failed, since the chart's test had "never started".

**Found by:** an independent test of the clients and connectors.

**Cause.** A container in its `creation_time` was recorded as waiting for others.

**Fix.** It is recorded as waiting for its start time, which an early end excuses.

**Test.** `pods.rs`: `a_run_may_end_before_helm_has_made_its_test`.

**Cost.** None.
