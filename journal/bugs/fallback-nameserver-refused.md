# An outside fallback name server was refused

**How it showed.** A pod with `dnsPolicy: None`, the cluster's name server and then a public one, was refused.

**Found by** an independent test of the fix for [omitted limits](omitted-limits-pass.md).

**Cause.** Any outside server was refused under that policy.

**Fix.** Only a first one is.

**Test.** `import_forms.rs`: `a_pod_finds_services_only_if_its_dns_policy_says_so`.

**Cost.** None.
