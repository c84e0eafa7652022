# Kubernetes unready pods

**How it showed.** Services lead to unready pods, which passes a deadlocked chart and fails correct clients.

**Found by** an independent test of the clients and connectors.

**Cause.** A Service was a fixed DNS alias of every pod with its labels.

**Fix.** Addresses and names follow the states that pods publish.

**Test.** `broken_imports.rs`: `no_broken_service_passes`.

**Cost.** Not measured.
