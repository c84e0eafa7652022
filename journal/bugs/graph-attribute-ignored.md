# A graph's unknown attributes were skipped

**How it showed.** An edge had `bandwidth "10 Mbit"`, and iperf3 measured 94.

**Cause.** The reader skipped all that Shadow gives no meaning to. It also took the last of two equal keys, and the first of two graphs.

**Fix.** An attribute is obeyed or refused, but for a short list of descriptions and what the scenario lists under `ignore`. A list of dangerous names would have missed each misspelling.

**Test.** `graphs::an_attribute_is_obeyed_refused_or_listed_as_having_no_effect` in `scenario`.

**Cost.** A graph with attributes of its own needs one line.

**Found by** a trial of real set-ups before this fix was planned.
