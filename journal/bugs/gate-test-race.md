# A test of the gate raced with the nodes that it watched (K46)

**How it showed.** By reading. The test waited until two stale nodes were comparing their disks, paused the only fresh one, and failed if they had finished by then.

**Fix.** The fresh node's OSD is paused before the stale nodes start. Its node still promises to hold the pools, so they reach that stage and can't leave it.
All else is as it was in `stale_nodes_and_the_only_fresh_one_are_silent_in_turn_while_they_compare_their_disks`, in `tests/tests/gate.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K46).
