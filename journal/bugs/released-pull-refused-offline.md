# An image that 0.1.0 had pulled was refused offline

**How it showed.** `--pull never` refused the pinned archive, and said nothing of a cure.

**Found by:** an independent test of the fixes of import.

**Cause.** 0.1.0 converted what it pulled, so the archive has no manifest with the registry's digest.

**Fix.** It is pulled again if that is possible. Otherwise a pinned archive of just that shape, with no name and no digest, is used with a notice. Its layers are still checked. `--pull always` never takes it.

**Test.** `registry.rs`: `what_the_first_release_has_pulled_needs_no_network_and_is_mended_with_one`.

**Cost.** Offline, nothing can show that such an archive is the pinned image.

**Since 0.11.0** such an archive is [refused again](../command-line.md), with the cure, and left as it is. The test is now `what_the_first_release_has_pulled_is_refused_until_it_is_pulled_again`.
