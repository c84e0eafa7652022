# A dead store node's copies are not made again, and a node that restarts waits for it (K15)

**On three nodes this can't be otherwise.** There is no fourth disk for the copies. And take two histories, in both of which C is paused, A and B go on, and A
then dies. In one, B restarts with its latest disk. In the other, A and B confirmed one more write, and B's disk is a snapshot from just before that. B and C
hold the same bytes in both. Any rule that lets them serve in the first denies a confirmed write in the second, which A's disk still has.

**No data is lost by it.** The way out that needs no `--trust-disk` is to start the dead node anywhere with its address and an empty folder, which says that its
disk is gone. The others then go on with all that survives. `one_node_is_killed_paused_rolled_back_and_emptied` in `tests/tests/gate.rs` does that.

**On more nodes it is not fixed.** Ceph could make the copies elsewhere, and a restarting node could then do without the dead one. But every rule in
`cluster/src/store/gate/` for the OSDs rests on a group's three copies staying where they are, and on hearing every node. We did not try to replace those rules.
`tests/known_bugs/hangs/restart-waits-for-dead` shows it.
