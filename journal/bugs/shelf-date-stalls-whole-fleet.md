# A shelf whose date was past the plans' end stopped all runs in silence

**How it showed.** It refused every worker and user. Servers' certificates never end, so it answered the keepers, and the fleet was called whole.

**Cause.** The status rested only on what keepers can reach.

**Fix.** A shelf reports its date, and `fleet status` holds that against its own plan's end. If only the workers' plans are refused, [their stall](full-bucket-is-whole.md) shows it.

**Test.** `a_shelf_whose_date_is_past_the_plans_is_named_by_the_status_and_by_the_submitter` in `workers/health.rs`.

**Cost.** None.

**What is left.** Such a shelf still refuses clients until its date is put right. With only two shelves, runs wait for that.

**Found by** an independent test of the fleet.
