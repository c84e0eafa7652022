# Nodes of very different sizes kept only two copies of some objects

**How it showed.** Of three nodes, one had `--size-gib 1` and two had 64. Five of the 45 placement groups had two copies for good, and `store status` never said that all were there.

**Cause.** Ceph weighs each OSD by its size, draws the holders of a group at random, and gives up after 50 draws. The small node was not always drawn.

**Fix.** Every OSD has the same weight. A store that exists keeps its weights, since the gate relies on copies staying where they are.

**Test.** `nodes_of_very_different_sizes_have_all_copies` in `tests/tests/gate.rs`.

**Cost.** On four or more nodes, a larger one no longer takes a larger share. It didn't before either if it had been enlarged later.

**Found by:** not recorded.
