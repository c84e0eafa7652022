# Pinned archive unchecked

**How it showed.** Another image at images/sha256/DIGEST.tar is run in silence, even with --pull always.

**Found by** an independent test of the clients and connectors.

**Cause.** skopeo converted each image to Docker's archive format.

**Fix.** The archive keeps the registry's manifest, which each import checks against the digest.

**Test.** `registry.rs`: `a_pin_outranks_what_lies_nearby_and_its_archive_is_checked`.

**Cost.** Not measured.
