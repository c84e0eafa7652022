# Other registry’s image used

**How it showed.** Of two images in one archive that differ only in their registry, import silently gives both services the first, so a service whose own image always crashes passes.

**Found by** an independent test of the clients and connectors.

**Cause.** A name was compared without its registry.

**Fix.** The registry counts.

**Test.** `registry.rs`: `a_pin_outranks_what_lies_nearby_and_its_archive_is_checked`.

**Cost.** Not measured.
