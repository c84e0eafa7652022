# A pod with a missing claim passed

**How it showed.** A pod whose `claimName` named no claim was imported without a word, and passed. In Kubernetes it would stay pending.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The importer never looked claims up.

**Fix.** Such a volume is refused, as is one whose claim Helm makes only after the pod's hook.

**Test.** `import_forms.rs`: `a_claim_must_exist_and_holds_only_what_it_asks_for`.

**Cost.** A chart that uses a claim of the cluster's needs a manifest for it.
