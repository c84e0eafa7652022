# The history check waits for a whole store before it empties a disk (K58)

**No bug.** While a node is away, two nodes confirm each write. The check has just rolled one node back, so a write may lie on a single disk until Ceph has
copied it. Emptying that disk destroys every copy, which no store can outlast. The promise is that nothing is lost while one copy survives.

The wait did rest on a word that was [given too early](status-too-early.md), and is sound only now. The case without a wait, in which the one copy does
survive, is `a_lagging_node_and_a_rolled_back_one_learn_from_the_third` in `tests/tests/gate.rs`.

**Found by** the review that began this round of fixes (K58).
