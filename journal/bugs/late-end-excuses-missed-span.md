# A host that got a message after its reboot was excused for having missed it

**How it showed.** One host got a message in 1 s. Nine were up for 29 s without it, left by churn, and got it after their return. `reached` was 100%, and `reached: 99%..` passed. Had they never got it, it would have been 10%.

**Cause.** With no `within`, a span that was ended counted as `away` if its host had been down at any time before the end. One that was never ended did so only if the host was down within the time of the slowest sample.

**Fix.** A span that is ended after an outage is judged like one that is never ended.

**Test.** `a_host_that_has_missed_a_span_is_not_excused_by_ending_it_after_a_reboot` in `tests/tests/measures.rs`.

**Cost.** None in a run.

**Found by** an independent test of measures.
