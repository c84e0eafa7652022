# A bucket kept the traces of a store that was deleted during its outage

**Found by** an independent test of the fleet.

**How it showed.** They stayed until somebody ran `fleet audit`.

**Cause.** The keepers planned one listing, and forgot it when that failed too.

**Fix.** A deleted store counts as cleared away only once its bucket has taken every deletion, so any keeper takes that up again. A listing that fails is planned anew.

**Test.** `a_store_that_is_deleted_during_an_outage_of_its_bucket_frees_its_room_afterwards` in `shelves/bucket.rs`.
