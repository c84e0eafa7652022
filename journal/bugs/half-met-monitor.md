# Open: an OSD waits for a monitor that was paused in their handshake

**How it shows.** One node wakes just as another is paused. Its OSD stays down, so three nodes confirm no write until the pause is over. Nothing is lost.
`gate::a_rolled_back_node_returns_while_the_others_are_silent_in_turn` failed once in that way. Eight copies of it that went on pausing met it once in some forty such turns.

**Cause.** The OSD's log shows that it was authenticated by the monitor just before the pause, and still sent to it two minutes later, while the other two had a quorum.
The log also shows a connection with no features, so the handshake had not ended. It seems that Ceph 16 then never applies `mon_client_ping_timeout`.
In another turn the woken *monitor* had begun to copy from the paused one, and stalled the store for 60 s.

**What is left to try.** No fix has been built. The node could start only its OSD again, without the gate, when that has been down for long beside a quorum. That needs
[the care of any change to the gate](restart-waits-for-dead.md). Or each OSD could use only its own node's monitor. A lower `mon_sync_timeout` should shorten the other stall.

**Script.** `tests/known_bugs/hangs/half-met-monitor`. It meets the bug only by chance, and has not yet been seen to.
