# Compose files refused

**How it showed.** A Compose file with two documents, or a dependency that is scaled to 0, is refused.

**Found by** an independent test of the clients and connectors.

**Cause.** One document was read, and an empty group was waited for.

**Fix.** Documents are merged, and a service with no replicas is not waited for.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** Not measured.
