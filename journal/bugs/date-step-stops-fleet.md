# A step of one keeper's date stopped a fleet that had a dead keeper

**How it showed.** With one of three dead, a step of 2 s on another stopped all reads and writes for good.

**Cause.** A forward step of over 1 s was taken for a restored snapshot, so rounds wanted every keeper. Only a round that succeeds renews the trust.

**Fix.** Keepers compare only their monotonic clocks. See [the design](../fleet-health.md) for the options.

**Test.** `a_step_of_the_date_stops_no_majority_of_keepers` in `workers/health.rs`.

**Cost.** A majority of machines that is restored with its memory at the same moment is no longer noticed when their dates are put right. The manual has always asked for one at a time. A keeper of 0.11.0 still distrusts its own step.

**Found by** an independent test of the fleet.
