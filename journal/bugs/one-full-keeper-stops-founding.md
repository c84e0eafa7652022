# One full keeper kept two healthy ones from founding a cluster

**How it showed.** It was 10 MB of facts behind. After a restart of another keeper, nothing could be committed until it had room.

**Cause.** Keepers founded a cluster only on equal journals, and a full one can merge no more than its reserve of 8 MiB.

**Fix.** A full keeper counts as having merged, if its journal is a beginning of the founder's (`fleet/src/keeper/decision.rs`). For the others that is a merge followed by an old disk, which the model covers. It joins when it has room.

**Test.** `two_keepers_found_a_cluster_beside_a_full_one_that_cannot_catch_up` in `tests/tests/keepers/disks.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
