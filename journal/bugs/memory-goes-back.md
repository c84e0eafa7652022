# Open: a store's node can't tell that its machine has gone back to a snapshot with its memory

**How it shows.** C is paused, and A and B confirm a write. Then A is paused, C is resumed, and B is resumed from a snapshot of its memory and disk that was taken before the write.
B doesn't pass the gate, since it has not started again. B and C answer `NoSuchKey`. A disk that goes back without its memory [is noticed](snapshot-beneath-stalled-node.md).

**Why no rule of ours can help.** Take a second history, in which B was only paused, at the moment of the snapshot, and nothing was written. B and C hold the same bytes in both, in memory as on
disk, and hear the same from A: nothing. The store must go on in the second, since only one node is away, and so it denies the write in the first. A clock can't tell them apart either.
To send a node to the gate after every pause would be safe, but the store would then stop whenever one node wakes while another is away.

`tests/known_bugs/lost/memory-goes-back/run.sh` shows it.
