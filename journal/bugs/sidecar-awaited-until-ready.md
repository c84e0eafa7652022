# Sidecar awaited until ready

**How it showed.** The main container waits for a sidecar's readinessProbe, so a proxy that probes the application deadlocks the pod.

**Found by** an independent test of the clients and connectors.

**Cause.** The next container waited for readiness.

**Fix.** It waits only for `postStart` and the startup probe.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
