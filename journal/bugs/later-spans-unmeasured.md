# Only the first span with an id was measured

**How it showed.** Failovers of 1 s, 50 s and for ever passed `max: ..2s, reached: 100%..`.

**Cause.** An id had one origin in a run, and each host ended it once. Later lines were counted as `repeated`, which no check read.

**Fix.** Each `from` line begins a span at each host that has none open with its id. [The design](../spans-that-come-again.md) has the rules for the rest.

**Test.** `an_id_that_comes_again_begins_a_new_span` in `tests/tests/measures.rs`, and the oracle in `crates/runner/src/measures/oracle.rs`.

**Cost.** A message that is published again must be received again, or else `from` must match only its first line. `repeated` now counts once for each host.

**Found by** an independent test of the connectors.
