# Killed pull leaves draft

**How it showed.** kill -9 of a pulling import leaves a hidden copy of the image that no later import removes.

**Found by** an independent test of the clients and connectors.

**Cause.** The draft had no lock.

**Fix.** It is a locked draft, which the next pull removes. skopeo still runs to its end.

**Test.** `registry.rs`: `a_pin_outranks_what_lies_nearby_and_its_archive_is_checked`.

**Cost.** Not measured.
