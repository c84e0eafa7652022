# Idle connections to the metrics port stopped a worker

A thousand of them used up its descriptors.

**Cause.** The exporter's listener takes any number, and never ends one.

**Fix.** A small listener of our own keeps at most 32, for 10 s each. A further one ends the oldest, so that idle ones can't keep a scraper out
either.

**Test.** `idle_connections_to_the_metrics_port_take_few_descriptors` in `tests/tests/workers.rs`.

**Cost.** Each scrape has a connection of its own.

**Found by** the review that began this round of fixes.
