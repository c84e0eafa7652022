# A keeper with an older etcd tried to join for ever

**How it showed.** Its etcd 3.4 ended about once a second beside two of 3.5, and the status said only that it was catching up.

**Cause.** A keeper never asked for versions, and tried again after every failure.

**Fix.** A keeper that joins asks its sponsor for the cluster's version, and exits with 2 by name if its own is older. The status shows a keeper's last failure. To demand 3.4 would have stopped fleets that work on 3.5.

**Test.** `a_keeper_whose_etcd_cannot_join_says_why` in `tests/tests/keepers/starts.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet.
