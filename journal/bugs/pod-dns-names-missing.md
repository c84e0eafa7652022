# Pods weren't known by their addresses

**How it showed.** `10-244-0-2.default.pod.cluster.local` didn't resolve. A headless Service's names for such pods had dots in place of dashes.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The importer wrote records only for Services, and no placeholder spelt an address as one label.

**Fix.** `{dashed}` does, and each workload has a record.

**Test.** `import_forms.rs`: `a_pod_is_known_by_its_address`.

**Cost.** One more record for each pod. CoreDNS also answers for addresses that no pod of that namespace has, and we don't.
