# `trace follow` blamed the receiver for a lost fragment

**How it showed.** A datagram of 5,000 bytes lost its last fragment. The trail said that 1,472 bytes arrived, and that the receiver "sent nothing like it".

**Cause.** Only the first fragment has ports, and it was taken for the whole datagram.

**Fix.** IPv4's fragments are put together by their identification, and a datagram is delivered only when all have arrived. IPv6's fragments are still not seen, as the manual says.

**Test.** `a_datagram_arrives_only_if_all_its_fragments_do` in `tests/tests/following.rs`.

**Cost.** None in a run.

**Found by** an independent test of `trace follow`.
