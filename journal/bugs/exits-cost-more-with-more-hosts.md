# An exit cost more with each further host

**How it showed.** A fork and an exit cost far more beside 5,000 sleeping hosts than alone. In a Tor network of 3,900 hosts that was 109 of 3,166 core-seconds.

**Cause.** The engine waited for any process of its group. Linux then walks all of the engine's children at each exit, under the lock that every fork and exit needs.

**Fix.** The shim writes its id to the pipe of messages before it exits, and the engine waits for that id, which takes no walk (`engine/src/guests/reaper.rs`). A process that is killed says nothing,
so the engine still searches, for a thousandth of its time: every 50 ms in a small run, and at least every second.

**Not chosen.** To ask for every child by id after each search is still linear. A `pidfd` for each guest needs thousands of descriptors, and the engine doesn't make the processes. `SIGCHLD` has the id, but signals merge.

**Test.** `a_named_guest_is_reaped_with_no_search_and_a_stranger_never`, and the row `exits` of `cargo xtask bench`.

**Found by** a profile of a large Tor network.
