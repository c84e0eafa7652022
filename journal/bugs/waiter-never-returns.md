# A server waited for ever for a sidecar that was shut down

**How it showed.** If the sidecar's `shutdown_time` passed during an outage, the server never started again, and the run passed.

**Cause.** The power cut took the sidecar's readiness back, and nothing restored it.

**Fix.** Nothing waits for a service that has been ready and is shut down.

**Test.** `services::nothing_waits_for_a_sidecar_that_was_shut_down_during_an_outage`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
