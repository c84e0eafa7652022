# A shelf that could not call the keepers refused all clients, and was called serving

**How it showed.** Behind a firewall that lets only its own port in, it answered 503 to workers and users. No run finished, the status exited with 0, and the submitter printed only its count.

**Cause.** A shelf serves clients only if it has lately heard the revocations, but keepers are exempt, and its state didn't mention it.

**Fix.** Its state says so, and the status shows it as silent, with the reason. A client whose writes have failed for 10 s warns, and a worker tells the keepers. See [the design](../fleet-health.md).

**Test.** `a_shelf_that_cannot_call_the_keepers_is_not_serving` in `workers/health.rs`.

**Cost.** A fleet is whole only once its shelves have heard from the keepers.

**Found by** an independent test of the fleet.
