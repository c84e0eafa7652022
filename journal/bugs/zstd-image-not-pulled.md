# Zstd image not pulled

**How it showed.** An image with zstd layers can't be pulled.

**Found by** an independent test of the clients and connectors.

**Cause.** skopeo converted each image to Docker's archive format.

**Fix.** The archive keeps the registry's own bytes.

**Test.** `registry.rs`: `a_pin_outranks_what_lies_nearby_and_its_archive_is_checked`.

**Cost.** Not measured.
