# A client's lost requests were counted nowhere

**How it showed.** Without `same_host`, a client that lost 8 of 10 requests had `reached` 100%.

**Cause.** A host's own open spans were always dropped, since a publisher needn't receive its own message.

**Fix.** A publisher is excused only if no host ever answers a line of its own, and another host must answer this one.

**Test.** `a_request_that_is_never_answered_is_missed_with_or_without_same_host` in `tests/tests/measures.rs`, and the oracle in `crates/runner/src/measures/oracle.rs`.

**Cost.** If some publishers receive their own messages, all must.

**Found by** an independent test of the connectors.
