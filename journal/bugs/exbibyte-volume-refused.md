# A volume of `1Ei` was refused

**How it showed.** A PersistentVolume of a file server had the token capacity `8Ei`. `import` said that this is no quantity.

**Found by:** an independent test of [the fix for bound claims](bound-claim-held-to-request.md).

**Cause.** Capacities had not been read before, and the reader of quantities lacked the units `P`, `E` and `Ei`.

**Fix.** It has them.

**Test.** `references_and_quantities_mean_what_they_do_to_the_kubelet`, in `crates/compose`.

**Cost.** None.
