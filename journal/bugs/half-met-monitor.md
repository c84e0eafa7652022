# An OSD waited for a monitor that was paused in their handshake

**How it showed.** One node woke just as another was paused. Its OSD stayed down, so three nodes confirmed no write until the pause was over. Nothing was lost.
`gate::a_rolled_back_node_returns_while_the_others_are_silent_in_turn` met that once in some forty pauses.

**Cause.** Ceph 16's `MonClient` ends its hunt at the frame `AUTH_DONE`. It applies `mon_client_ping_timeout` only to a connection that has the feature `KEEPALIVE2`, and
features come one round trip later, with `SERVER_IDENT`. A monitor that is paused or dies in between is dialled for ever. That holds for an OSD that is up too, which then
can't report the silent one, and for either of the gateway's two clients. Ceph's tools are ended after a minute anyway.

**No option helps.** `ms_connection_ready_timeout` only dials the same monitor again, and `mon_host` gives way to the monitors' map. The older protocol has no such gap,
but no encryption either.

**Fix** (`store/daemon.rs`). Every 4 s the node counts each daemon's connections to the monitors of the quorum. One that has had too few four times in a row is killed and started
again. It keeps its stage, and [must have kept its disk](restart-opens-backup.md). So to the gate that is a pause, and the gate's rules are untouched.

**A second stall.** A monitor that had begun to copy from one that was then paused waited for 60 s, and on three nodes there was no quorum meanwhile. `mon_sync_timeout` is now 10 s.
With the copying slowed, and the provider paused by hand, the quorum was back after 14 s, and before that after 66.

**Test.** `daemons_do_not_wait_for_a_monitor_that_fell_silent_in_their_handshake` in `tests/tests/gate.rs`. A preloaded library pauses the monitor at that very frame.
`a_monitor_is_told_to_give_up_copying_from_a_silent_one_soon` shows only that Ceph reads the timeout, since its effect is a span of real time.
In 72 pauses of the older test, four daemons were started again, and the longest wait for 30 writes was 39 s.

**Cost.** Such a stall still takes some 30 s. A gateway that is started again drops its requests, which clients repeat. A monitor that copies from another must get 1 MB in 10 s.

**Found by** CI.
