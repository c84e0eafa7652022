# A fleet whose bucket took no writes was called whole

**How it showed.** With 507 to every write no run finished, and `fleet status` exited with 0.

**Cause.** The keeper only read a missing object, and what workers met never reached the status.

**Fix.** For each report the keeper writes and deletes `write-trial`. Workers also say in each call for how long their writes have failed, and why. If no worker has stored a run for 10 s of that, the fleet is not whole, and the submitter says so. See [the design](../fleet-health.md).

**Test.** `a_fleet_is_not_whole_while_its_bucket_takes_no_writes` in `shelves/bucket.rs`.

**Cost.** One write of 4 KiB and one deletion for each report.

**Found by** an independent test of the fleet.
