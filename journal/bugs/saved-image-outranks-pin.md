# Saved image outranks pin

**How it showed.** An archive that import once saved from an engine silently wins over --pull always and over a committed pin, so the old build is tested.

**Found by** an independent test of the clients and connectors.

**Cause.** Archives nearby were looked at before pins.

**Fix.** A pin or `--pull always` passes over all but what `--image` names.

**Test.** `registry.rs`: `a_pin_outranks_what_lies_nearby_and_its_archive_is_checked`.

**Cost.** Not measured.
