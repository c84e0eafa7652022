# An old deletion took results that were confirmed after a rollback

**Found by** an independent test of the fleet.

**How it showed.** A store was deleted while a keeper was skipped. All servers went back, and the store got new results. One keeper's later backup then deleted it.

**Cause.** A deletion that listed every known skipping counted as the later word, whatever it had not seen.

**Fix.** Keepers note in which founding each use was made, and a deletion names the foundings that it is later than. The rule also holds for a keeper that joins a cluster with the deletion, and for receipts of later results. See [the design](../in-doubt-keep-the-store.md).

**Test.** `a_deletion_from_the_time_of_a_skipping_takes_no_later_results` and the next in `deletion/skipped.rs`, `receipts_for_later_results_overrule…` in `deletion/receipts.rs`, and the model.

**Cost.** One small fact for each order. To drop a deletion from a serving cluster, all keepers found a new one.

**What is left.** If only receipts have the later use, it is lost if the dates of both its submitter and its keeper were before the deletion's.
