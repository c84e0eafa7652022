# Subpath file is folder

**How it showed.** A file that an init container makes and the main one mounts by subPath becomes a directory, and the correct pod fails.

**Found by** an independent test of the clients and connectors.

**Cause.** Every `subPath` was made a directory beforehand.

**Fix.** It is mounted as it is when its container starts.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
