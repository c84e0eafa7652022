# Long names refused

**How it showed.** Legal long names of a Deployment or an init container give a scenario that Tidelock itself refuses.

**Found by** an independent test of the clients and connectors.

**Cause.** Made-up names were not cut.

**Fix.** They are, and a host's then ends with a hash.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
