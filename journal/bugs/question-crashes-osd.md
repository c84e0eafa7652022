# Asking an OSD for its groups' states can crash it

**How it shows.** Once, in a test of the gate, an OSD died of a segmentation fault while its groups were peering. Its node went back to the gate, and waited there for a node that was kept out. Nothing was lost.

**Cause.** By the faulting instruction, Ceph 16.2's `dump_pgstate_history` reads the top of a group's stack of states without the group's lock, and that stack is empty for an instant as peering begins.
The gate, `store status` and the scrubs ask that.

**What was done.** The scrubs asked every second while a disk was in doubt. They now rest while any node doesn't serve, which is when groups peer and a crash costs most. No test shows that this helps.

**Why it is open.** We know of no other question that gives a replica's states with no quorum, and the gate's rules need those.

**Found by** the author of another fix, in one of four runs of `a_backup_of_a_history_that_was_given_up_is_kept_out`.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. The only question that a shelf is asked is for a small file.

**Test.** `tests/tests/shelves`: `questions_end_no_server_while_shelves_restart`.
