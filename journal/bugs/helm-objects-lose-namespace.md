# A chart's objects fell into two namespaces

**How it showed.** A policy that named no namespace isolated nothing, since the chart's other templates wrote that of the release.

**Found by:** an independent test of import.

**Cause.** All such objects were put into `default`.

**Fix.** In Helm's output they go to the one namespace that its workloads, Services and policies name, and the importer says so.

**Test.** `network_policies.rs`: `what_names_no_namespace_is_in_that_of_its_helm_release`.

**Cost.** None.
