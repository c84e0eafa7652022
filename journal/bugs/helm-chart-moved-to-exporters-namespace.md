# A chart moved to its exporter's namespace

**How it showed.** A chart for `default` had one workload in `monitoring`, and its names in `default` were not found.

**Found by:** an independent test of import.

**Cause.** The only written namespace was taken for the release's.

**Fix.** It is not if the chart looks up one of its Services in `default`, or binds one of its accounts there.

Nor is it without a sign for it: no workload lacks a namespace, the chart seeks itself there, or one side uses the other's Secret, ConfigMap, claim or account, or a workload with no namespace names a Service there. With no sign either way, the same text can come from both releases, so the importer asks for `--namespace`.

**Test.** `network_policies.rs`: `a_chart_that_seeks_itself_in_default_stays_there`. `import_forms.rs`: `a_chart_is_moved_to_no_namespace_without_a_sign`.

**Cost.** Such a chart needs that option. A chart that wrongly uses a bare name of another namespace can look like a right one for that namespace, and the importer says where it has put it.
