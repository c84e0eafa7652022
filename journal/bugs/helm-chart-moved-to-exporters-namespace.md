# A chart moved to its exporter's namespace

**How it showed.** A chart for `default` had one workload in `monitoring`, and its names in `default` were not found.

**Found by:** an independent test of import.

**Cause.** The only written namespace was taken for the release's.

**Fix.** It is not if the chart looks up one of its Services in `default`, or binds one of its accounts there.

**Test.** `network_policies.rs`: `a_chart_that_seeks_itself_in_default_stays_there`.

**Cost.** A chart with neither sign is still moved, and the importer says so.
