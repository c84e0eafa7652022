# `store status` could say "serving" of a gateway that didn't listen yet

**How it showed.** By reading. A gateway that is [started again](half-met-monitor.md) keeps its node's stage, and answers on its admin socket before it listens.

**Fix** (`store/view.rs`). A node has a gateway only if that also accepts a connection.

**Test.** `a_gateway_that_does_not_listen_yet_is_none` in `store/view.rs`.

**Cost.** One more local connection for each view.

**Found by** a review of the code; whose is not recorded.
