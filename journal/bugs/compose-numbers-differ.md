# Compose numbers differ

**How it showed.** Unquoted 022 and 1.10 in `environment` reach the container as written, where Compose gives 18 and 1.1.

**Found by** an independent test of the clients and connectors.

**Cause.** Every number kept its spelling.

**Fix.** Those of `environment` get their values.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** Not measured.
