# A server that hung after its restart passed

**How it showed.** It had only a liveness probe, with a delay of 60 s, and never answered after a kill.

**Found by:** an independent test of the fixes of import.

**Cause.** The verdict wanted two ended starts, and the run had room for one.

**Fix.** The run is undecided if a start has had its time, and neither it nor a later one has passed. It has had its time if the probe has ended it, or has tried it for two periods and a minute. The second case also catches a `failureThreshold` that outlasts the run.

**Test.** `pods.rs`: `a_start_that_never_passes_its_liveness_probe_is_no_pass`.

**Cost.** Not measured.
