# One paused node stopped all writes of the store

**How it showed.** `kill -STOP $(pidof tidelock)` on one of three nodes. No write was confirmed until it was resumed, 50 s later.

**Cause.** [The stamper](snapshot-beneath-stalled-node.md) is a fork of the node's process, so it was paused too, together with the one that would have resumed it. The OSD could not write, but still answered
heartbeats, so the others never gave it up.

**Fix** (`store/stamp.rs`). The stamper keeps a timer set, by which Linux sends it `SIGCONT` after 2 s. It writes no stamps while its OSD is paused.

**Test.** `a_paused_stamper_goes_on_while_the_node_does_nothing` in `store/disk.rs`.

**A pause during a stamp that had already taken 2 s** was still ended only by the node's process, as the fix's author noted. So there are now 16 timers, each twice as late as the last, and such a pause
lasts about as long as the stamp has taken. `a_stamper_that_is_paused_in_a_slow_stamp_goes_on` shows it. They are set at most twice a second, where the one was set before each write.

**On a slow disk** `flushes_that_meet_pauses_and_checks_raise_no_doubt` never ended: each pause makes a held flush begin again, and with 20 ms for a stamp none got through. After 500 pauses they now come ever more seldom.

**Found by:** not recorded.
