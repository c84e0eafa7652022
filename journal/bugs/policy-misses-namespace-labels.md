# A policy missed a namespace's labels

**How it showed.** A client that a `namespaceSelector` admitted stopped the run.

**Found by:** an independent test of import.

**Cause.** Manifests of namespaces were left out.

**Fix.** A namespace has its manifest's labels. One with no manifest has Helm's `name`, unless every cluster has it.

**Test.** `network_policies.rs`: `a_namespace_has_the_labels_of_its_manifest`.

**Cost.** None.
