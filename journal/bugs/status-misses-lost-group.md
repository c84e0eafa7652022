# `store status` exited with 0 while some data was on no disk

**How it showed.** Three of five nodes came back with empty folders. `store status` said that all five served, but reads of the objects that had lain on just those three hung for ever.
Nothing told the operator that one of the old disks was still needed.

**Cause.** It checked each placement group that some OSD had. One that none had was never looked at.

**Fix.** Once every OSD has answered, their groups together must be all those of the pools that a store is set up with. Otherwise each node is "serving, but some data is on no node's disk".
The gate is as it was: the rest of the data stays in service, and the old disks can come back, [but only all at once](stale-disk-first-loses-group.md).

**Test.** `a_store_is_not_whole_while_a_group_is_on_no_disk` in `store/gate/tests/`.

**Cost.** None, but `setup::POOLS` now describes every store, and can't change without a thought for the older ones.

**Found by** an independent tester who acted as the store's operator.
