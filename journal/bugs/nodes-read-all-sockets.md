# Store nodes that shared a machine slowed each other down, until none started in time

**How it showed.** `tests/tests/gate.rs` starts some 24 stores at once, and on a busy machine they were sometimes not whole after 300 s. One idle store took 0.6 of a processor in its nodes' own processes.

**Found by** CI.

**Cause.** Every 4 s a node's main thread read all of `/proc/net/tcp` twice, to see whether its daemons were stranded. That lists the whole machine's sockets, and the nodes filled it: each question
left one in `TIME_WAIT`, some 40,000 after one store had started. So the work grew with the square of the number of nodes, and a node that was reading didn't go on with its start.
A starting node also asked all daemons for their views 20 times a second, to learn whether the others had gone on without it, even while they were still starting too.

**Fix.** A node remembers which sockets lead to monitors, and reads the table only if too few of those are left (`store/daemon.rs`). A question ends with a reset, once its answer has been read (`store/port.rs`).
Views are taken only when the others' stages allow the answer to be yes (`store/node.rs`), and `store status` takes none while no node serves. Nodes that wait for the first
to set the store up watch its stage, and start Ceph's tool only once a minute. No rule of the gate has changed. The idle nodes now take 0.14 of a processor.

**Tests.** `the_table_of_sockets_is_not_read_while_the_known_connections_last` in `store/daemon.rs`, and `questions_leave_no_sockets_behind` in `store/port.rs`.

**Cost.** If the first node dies just as it has set the store up, the others take up to a minute to notice. Ceph's tools still take 10 s of processor time in a store's first start. The seal and the stamper take little, and are as they were.
The tests still need several processors. Linux gives each *session* an equal share, so they can starve beside many programs that `setsid` has started.
