# A known anomaly of transactions hid another

**Found by** an independent test of nightly hunts.

**Symptom.** Under `--known`, a write skew that was in every run hid a longer cycle of reads, and the night passed.

**Cause.** The check ended at its first wrong read, or else at its smallest cycle.

**Fix.** A key whose reads have no order gives its anomaly and is left out of the graph, which only loses dependencies. Then each transaction gives the shortest cycle that ends in it,
and the smallest of each name is reported. If the search runs out of steps, that is a failure of its own, undecided.

| other way | why not |
|---|---|
| search a product of the graph with the kinds of edges seen so far | it finds closed walks: two cycles of one kind that share a transaction would be named as a third kind |
| take each cycle out and search again | a history can have thousands of one kind, so that is quadratic |

An anomaly at the same key, or a cycle whose last transaction also ends a shorter one, still shows only once the first is fixed.

**Test.** `consistency/tests/transactions.rs`: `no_anomaly_hides_one_of_another_kind`.
