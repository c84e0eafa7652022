# Service without pods answers

**How it showed.** A Service that selects no pod, or is missing, still leads to the Deployment of its name, and the chart's test passes while the importer says that the name doesn't resolve.

**Found by** an independent test of the clients and connectors.

**Cause.** Every host's own name resolved.

**Fix.** Pods find each other only by the cluster's names.

**Test.** `broken_imports.rs`: `no_broken_service_passes`.

**Cost.** Not measured.
