# Service variables missing

**How it showed.** NAME_SERVICE_PORT_PORTNAME and NAME_PORT are left out unnamed, so a correct test fails.

**Found by** an independent test of the clients and connectors.

**Cause.** Only two variables were written.

**Fix.** All of the kubelet's are.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
