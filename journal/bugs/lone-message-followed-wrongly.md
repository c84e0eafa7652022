# `trace follow` linked two lone messages by their boilerplate

**How it showed.** A host dropped the only block that it got, and sent one of its own. The trail went on, with no mark.

**Cause.** Bytes counted as boilerplate only if a third message had them.

**Fix.** The bytes in which the two *differ* now count too. A rewritten header has values that other messages have, such as a circuit's id or a count of hops. If no other message has four bytes in a row around a difference, the hop is unsure.
To ask for other messages between the same hosts would have been met by any heartbeat. A relay that writes a new checksum or sequence number now gives unsure hops, and `--containing` settles those.

**Test.** `a_lone_message_is_surely_passed_on_only_if_no_byte_of_its_own_differs` in `tests/tests/following.rs`. Driftnet's cells stay sure.

**Found by** an independent test of measures.
