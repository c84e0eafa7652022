# A dead store node's copies are not made again, and a node that restarts waits for it (K15)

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
It would take a hold that doesn't count copies, and Ceph's `pause` stops only clients, not peering.

**Tried: a fourth copy.** We built a store that keeps four copies on five nodes, where two still confirm a write and a hold demands all four. No copy ever moves, and three
are left beside a dead node. An OSD counted as superseded once every group was active without it among nodes that answered and had caught up, though one node was silent.

| order, on Ceph | the node that restarts |
|---|---|
| A dies, and then B restarts: the script's order | serves |
| Two nodes are paused, and A, B and the fifth go on. A and B die, the two resume, and B restarts | waits for A |

**No number of copies ends the wait.** The second order is the two histories from above: whenever two nodes may confirm a write, A and B may have been those two. To demand
three of four would end that, but with two of five nodes away, six groups in ten would then stop, where now three do. And two nodes that restart beside a dead one,
as after a power cut, would wait even then.

**So a fix for the commonest order is left, and we chose against it.** It costs a third more disk and traffic, does nothing for three or four nodes, and is not yet safe as built.
By reading, the OSDs that answer could all believe an old map, while B and the silent node have served a newer one. They would have to be checked against the monitors'
map, and the last rule of this kind lost writes after its models had held. The wait loses nothing. So the copies stay, and the dead node must be replaced.

**Found by** the review that began this round of fixes (K15), among the problems that were already recorded.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf waits for nobody, and a dead one's blobs are copied elsewhere after 30 s. Of three keepers, one that restarts still waits for a dead one.

**Test.** `tests/tests/shelves`: `a_restart_waits_for_no_dead_shelf_whose_blobs_are_copied_elsewhere`.
