# A monitor whose store was damaged by a restore failed for ever

**How it showed.** A node was stopped, and `rsync -aS` copied a backup over its folder. Its monitor then failed an assertion at every start, until somebody moved `mon` away.

**Cause.** The backup's files lay among later ones. RocksDB replayed both, which left a gap in the monitor's history. The node only ever tried the same store again.

**Fix** (`store/node.rs`). After three failures of the monitor in a row, the node moves its store to `mon.damaged`, and makes a new one, as for an empty disk. It does so only once the
others have a quorum without it, and have committed a write in it. They then know all that it ever voted for, and a fault that stops every monitor discards nothing.

**Test.** `a_monitor_with_a_damaged_store_is_made_anew_once_the_others_have_a_quorum` in `tests/tests/gate.rs`.

**Cost.** A monitor that fails for another reason, such as a port that is taken, is made anew too. Without such a quorum, it is tried only every 15 s after the third failure.

**What is left to the operator.** If the others have no quorum, as when all nodes start together, they wait for the damaged one until its folder is emptied. To take it for empty unasked
would lose votes whenever the failure is a passing one. Nor is an OSD that keeps failing made anew, since it may hold the only copy of an object.
