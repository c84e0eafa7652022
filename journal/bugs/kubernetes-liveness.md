# Kubernetes liveness

**How it showed.** Liveness probes restart nothing, which passes a pod that the kubelet kills for ever and fails one that it would rescue.

**Found by** an independent test of the clients and connectors.

**Cause.** One probe was kept, until its first success.

**Fix.** All probes run with their delays and thresholds, and restart the container.

**Test.** `broken_imports.rs`: `no_broken_probe_passes`.

**Cost.** Not measured.
