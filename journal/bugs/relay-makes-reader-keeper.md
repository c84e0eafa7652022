# A relayed call had a keeper's rights

**How it showed.** With `reader.json`, a POST to a keeper that was not elected, with `tidelock-relay` and the path `/x/../ledger/append`, committed a `ShelfRetired` to all three journals. Any role could have ordered a deletion that way.

**Cause.** The path matched no route, so it was taken for a duty's and passed on with the relaying keeper's certificate. The URL parser took out the dots on the way. The elected keeper put the caller in the sender's place only for its duties, and not for the ledger or its peers' routes.

**Fix** (`fleet/src/keeper/routes.rs`). The caller is unwrapped once, before any route. No path is filtered.

**Test.** `a_relayed_call_has_its_callers_rights_on_every_route` in `tests/tests/keepers/access.rs`.

**Found by** a reading of the fleet's code by somebody who had not written it.
