# A bound claim was held to its request

**How it showed.** A claim that asked for 1 MiB, and was bound to a volume of 10 GiB, stopped the run with `MountFull` at 1 MiB.

**Found by** an independent test of the fix for [omitted limits](omitted-limits-pass.md).

**Cause.** The request was taken for the size, though it is only the least.

**Fix.** A claim has the largest of the manifests' volumes that it could be bound to. Its request counts only if a volume could be made for it.

**Test.** `import_forms.rs`: `a_claim_must_exist_and_holds_only_what_it_asks_for`.

**Cost.** A claim for a volume that only the cluster has is not limited.
