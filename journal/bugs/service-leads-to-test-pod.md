# Service leads to test pod

**How it showed.** The chart that `helm create` makes fails its own test, since the Service resolves to the test pod, which has the labels but not the named port.

**Found by** an independent test of the clients and connectors.

**Cause.** A Service was a fixed DNS alias of every pod with its labels.

**Fix.** A pod is behind a port only if it has its target.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
