# Connections with no certificate could take all of a server's descriptors

**Found by:** a review of the fleet's code.

**How it showed.** Under `ulimit -n 256`, a thousand idle connections left a keeper unable to accept a client or open a file.

**Cause.** Nothing but a timeout limited handshakes.

**Fix.** They get half of the descriptors, and 16,384 at most. Beyond that each takes the place of the oldest (`fleet/src/listener.rs`).

**Test.** `a_keeper_answers_however_many_strangers_connect` in `tests/tests/keepers/access.rs`.

**Cost.** Under a flood a member's own handshake may be dropped. It tries again.
