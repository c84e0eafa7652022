# Missed scrapes let a bound pass

**How it showed.** A server that answered 1 of 29 scrapes, while its queue was short, passed `max: ..100`.

**Cause.** Only spans told the check that something was missed. A bound such as `count: ..5`, which no loss can break, also counted as a guard.

**Fix.** The check reads the tally, whatever the source, and asks for a lower bound on `reached` or `count`.

**Test.** `a_bound_is_undecided_if_scrapes_were_missed_and_nothing_bounds_those` in `tests/tests/measures.rs`.

**Cost.** A server that is scraped before it listens needs such a bound, or `between`.

**Found by** an independent test of the connectors.
