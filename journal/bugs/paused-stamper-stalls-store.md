# One paused node stopped all writes of the store

**How it showed.** `kill -STOP $(pidof tidelock)` on one of three nodes. No write was confirmed until it was resumed, 50 s later.

**Cause.** [The stamper](snapshot-beneath-stalled-node.md) is a fork of the node's process, so it was paused too, together with the one that would have resumed it. The OSD could not write, but still answered
heartbeats, so the others never gave it up.

**Fix** (`store/stamp.rs`). The stamper keeps a timer set, by which Linux sends it `SIGCONT` after 2 s. It writes no stamps while its OSD is paused.

**Test.** `a_paused_stamper_goes_on_while_the_node_does_nothing` in `store/disk.rs`.

**What it rests on.** A pause that meets a stamp which has already taken 2 s is ended only by the node's process.
So the test pauses the stamper anew if it can't be sure that the timer was still set.

**On a slow disk** `flushes_that_meet_pauses_and_checks_raise_no_doubt` never ended: each pause makes a held flush begin again, and with 20 ms for a stamp none got through. After 500 pauses they now come ever more seldom.

**Found by:** not recorded.
