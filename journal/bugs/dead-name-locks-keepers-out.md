# A dead keeper's name kept the others out

**How it showed.** Of five keepers one was gone, and its name was taken out of `/etc/hosts`. No other that restarted served again.

**Cause.** An etcd that joins resolves every member's name, and Debian 12's panics if one gives no address.

**Fix.** A keeper that joins tells its sponsor which names it can't resolve. The sponsor removes the members of those that are silent too (`fleet/src/keeper/sponsor.rs`). To remove every silent member was rejected, since a keeper that is only paused must keep its vote.

**Test.** `a_dead_keeper_whose_name_is_gone_keeps_no_other_out` in `tests/tests/keepers/names.rs`.

**Cost.** A join takes up to 2 s longer while a name is gone. If that keeper was only paused, it joins as after a restart.

**Found by:** an independent test of what Tidelock assumes of its machine.
