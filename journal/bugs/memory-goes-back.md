# A store's node can't tell that its machine has gone back to a snapshot with its memory

**How it shows.** C is paused, and A and B confirm a write. Then A is paused, C is resumed, and B is resumed from a snapshot of its memory and disk that was taken before the write.
B doesn't pass the gate, since it has not started again. B and C answer `NoSuchKey`. A disk that goes back without its memory [is noticed](snapshot-beneath-stalled-node.md).

**Why no rule of ours can help.** Take a second history, in which B was only paused, at the moment of the snapshot, and nothing was written. B and C hold the same bytes in both, in memory as on
disk, and hear the same from A: nothing. The store must go on in the second, since only one node is away, and so it denies the write in the first. A clock can't tell them apart either.
To send a node to the gate after every pause would be safe, but the store would then stop whenever one node wakes while another is away.

**What was tried: the hypervisor's word** (`store/restores.rs`). A hypervisor can change a machine's *VM generation ID* when it restores it. Linux, since 5.18, tells programs only by a line in its log; the uevent of 6.8 was taken out again.
A node now follows `/dev/kmsg`. At that line it kills its daemons, forgets what it had seen of the others and `--trust-disk`, and goes to the gate.

- With the line given at the moment of the resume, the history above no longer denies the write: B waits for A. `a_node_that_hears_that_its_machine_has_gone_back_passes_the_gate_again` in `tests/tests/gate.rs` has a node hear it.
- By hand, a node with stand-ins for its daemons ran in QEMU with `-device vmgenid`, on Debian 12's kernel, as a plain user with `CAP_SYSLOG`. Three restores with a new ID each sent it to the gate, and one with the old ID did not.

**Why that doesn't close it.**

- The notice is an interrupt, which Linux handles while programs already run. In QEMU, emulated on an overloaded machine, the daemon outlived the resume by 0.7 to 1.7 s. In that time B can vote, and answer from its old state.
  If the node's own process is stalled, its daemons go on until it wakes. No program can read the ID itself before it answers.
- Many machines get no notice: Debian's cloud kernel lacks the driver, a hypervisor may lack the device or keep the ID, and a container that is restored has none.
  A node that may not read the log says so; the unit in `deploy/` gives it the right.

**Cost.** A new ID without a restore, as some migrations give, is a restart of the node.

**Found by** the author of the stamp, while listing what it rests on.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf vouches for nothing. The audit checks sizes in rotation and before each status, and copies what is missing.

**Test.** `tests/tests/shelves`: `a_disk_that_goes_back_beneath_a_running_shelf_is_found_out_unasked`. `tests/tests/keepers`: `a_keeper_that_goes_back_with_its_memory_denies_nothing`.

**Keepers** had the same flaw. The argument above is wrong about clocks: a restored machine loses time, and a paused process doesn't. Keepers now [compare their clocks](../keepers.md#a-machine-that-goes-back-with-its-memory), which leaves
only a restore that no clock shows. The test is `nor_does_it_with_a_keeper_that_has_lagged_since_the_snapshot`.
