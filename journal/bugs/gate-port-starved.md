# A few idle connections silenced a store node

**How it showed.** With eight connections to port 7481 that sent a byte now and then, the node answered neither `store status` nor its peers.

**Cause.** It had four threads, and each waited a second for each byte of a request that anybody could make.

**Fix.** A request is signed, and must be whole within a second. Each connection has a thread, and at most 128 may be waiting: one more ends the oldest.
At most 64 views are taken at once.

**Test.** `a_node_makes_its_folder_private_and_answers_however_many_strangers_connect` in `tests/tests/gate.rs`.

**Cost.** The protocol has changed, so all nodes, and whoever runs `store status`, need the new version.

**Found by** the review that began this round of fixes.
