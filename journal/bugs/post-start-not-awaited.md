# Post start not awaited

**How it showed.** The next container doesn't wait for a postStart, so an application that a proxy holds back fails.

**Found by** an independent test of the clients and connectors.

**Cause.** Nothing waited for the hook.

**Fix.** The next container does.

**Test.** `broken_imports.rs`: `the_chart_passes_in_calm_and_under_chaos`.

**Cost.** Not measured.
