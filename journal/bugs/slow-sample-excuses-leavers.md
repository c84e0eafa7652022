# One slow sample excused every host that left

**How it showed.** With no `within`, a sample of nine medians let any number of hosts leave after eight, with no message, and `reached` was 100%. Also, a span that had been open for 5 s at the end passed `max: ..2s`.

**Cause.** An excused span was held only against the slowest sample, and only for `reached`.

**Fix.** An excused span that is older than the median needs a sample of its own that is as slow, or it is overdue. And the figures are taken again with each open span's age, and each cut period of a link. If that exceeds a bound, the check is undecided.

**Test.** `one_slow_sample_does_not_excuse_many_hosts_that_left` and `what_is_under_way_at_the_end_counts_as_far_as_it_has_come` in `tests/tests/measures.rs`, and the oracle in `crates/runner/src/measures/oracle.rs`.

**Cost.** A run that ends in a burst larger than all before it may need `within`.

**Found by** an independent reading of the manual, which had a warning about it.
