# `reached: 99%..` passed with one host in ten

**How it showed.** A message reached one of ten hosts, in a run of 30 s whose measure had `within: 30s`. `reached` was 100%, and the run passed.

**Cause.** A span that is open at the end is cut off, and not missed, unless it has had its `within`. Here none could have, so the check could never fail.

**Fix.** If no span has had its `within`, and those still open would break a bound on `reached` if they were missed, the check is undecided.
To ask that of every run would leave any steady workload undecided, since some request is always under way at the end.

**Test.** `reached_is_undecided_if_the_run_is_too_short_for_any_span_to_be_missed` in `tests/tests/measures.rs`.

**Cost.** None in a run.

**Found by** an independent test of measures.
