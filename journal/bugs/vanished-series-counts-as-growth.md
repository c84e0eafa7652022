# A series that vanished counted as growth

**How it showed.** A node that sent nothing, and only lost its peers, passed `min: 100..` on its rate.

**Cause.** The series were added up first, and any fall of the sum was taken for a counter's reset.

**Fix.** Each series keeps its last value by its labels, also while it is gone, and their growths are added up. A new series has grown from zero. Prometheus gives it no growth, but then a first burst of errors would pass an upper bound.

**Test.** `a_rate_is_that_of_each_series_added_up` in `tests/tests/measures.rs`.

**Cost.** One number for each series that a host has had.

**Found by** an independent test of the project's assumptions.
