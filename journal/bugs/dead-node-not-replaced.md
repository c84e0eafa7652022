# A dead store node's copies are not made again, and a node that restarts waits for it (K15, open)

**On three nodes this can't be otherwise.** There is no fourth disk for the copies. And a node that restarts must wait: take two histories, in both of which C is paused, A and B go on, and A
then dies. In one, B restarts with its latest disk. In the other, A and B confirmed one more write, and B's disk is a snapshot from just before that. B and C
hold the same bytes in both. Any rule that lets them serve in the first denies a confirmed write in the second, which A's disk still has.

**No data is lost by it.** The way out that needs no `--trust-disk` is to start the dead node anywhere with its address and an empty folder, which says that its
disk is gone. The others then go on with all that survives. `one_node_is_killed_paused_rolled_back_and_emptied` in `tests/tests/gate.rs` does that.

**On more nodes it is not fixed.** We built a rule that lets a restarted node do without the dead one, and [took it out again](restart-waits-for-dead.md), since it lost writes.
Pools that are held when a node dies also stay held until it is back or replaced: it may be only paused, and go on with an old disk.

**Tried: to let Ceph make the copies elsewhere.** We gave the gate's model a fourth OSD that takes the place of one that is away, and it denies a write in six steps
(`copies_that_move_defeat_the_hold`, at `6a88c49`). A hold means "three copies must be up", which takes in the one fresh copy only while the three stay where they
are. Two stale OSDs and a new, empty one are three as well. Nor is it enough to forbid moves during a hold, since nodes may restart in the middle of a move.
It would take a hold that doesn't count copies, and Ceph's `pause` stops only clients, not peering. That rules out this way, not every way: a fourth copy *beside* the dead
one, with a hold that demands all four, has not been tried. So the copies stay, and the dead node must be replaced.

`tests/known_bugs/hangs/restart-waits-for-dead/run.sh` shows it.
