# One fleet's audit deleted another's traces

**Found by** an independent test of the fleet.

**How it showed.** Two fleets had one bucket and prefix, and swept the same scenario under the same name. An audit of one deleted the other's copies as spare.

**Cause.** Equal sweeps have equal ids, and nothing said whose a copy was.

**Fix.** The id of each copy in a bucket begins with its fleet's mark, and only a marked copy can be a stray. A label on the prefix was the first idea. But two fleets may share one already, and then the first to be upgraded would claim the other's copies.

**Test.** `an_audit_deletes_its_own_strays_and_no_copy_of_another_fleet_in_the_same_place` in `shelves/bucket.rs`.

**Cost.** A copy that a worker of 0.11.0 uploaded and never committed stays in the bucket.
