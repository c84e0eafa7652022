# Spans that were excused or missed let a bound pass

**How it showed.** Three ways, each with a host that never got a message:

1. With no `within`, one slow sample excused each host that left, and each span that was cut off, in so long a time.
2. With a long `within`, one early span that had had its time let all later ones be cut off.
3. A bound on a percentile saw only the hosts that were reached.

**Cause.** A span that gave no sample weighed nothing, however long it had been open.

**Fix.** An excused span is *overdue* if its host was up for longer than the slowest sample, or with no `within` the median. If those spans, taken as missed, would break the bound on `reached`, the check is undecided.
So is a measure with missed spans, if no check bounds its `reached` or `count`. No figure changes.

Kaplan and Meier's estimate was weighed, and doesn't help: it gives the hosts that left the fate of the one slow host that stayed. A host that leaves before a message was due stays excused, since nothing shows whether it would have got it.

**Test.** `a_span_that_was_overdue_when_it_was_excused_leaves_reached_undecided` and `a_percentile_is_undecided_if_spans_were_missed_and_nothing_bounds_those` in `tests/tests/measures.rs`.

**Found by:** not recorded.
