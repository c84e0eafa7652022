# A failed listing made every seed lost

**How it showed.** A bucket answered one listing with status 200 and an error, and `results` called all seeds lost.

**Cause.** The client takes such an answer for an empty listing, and what wasn't listed was taken for missing. The journal's listing could end early in the same way.

**Fix.** A copy that isn't listed is asked for by name. So is the journal's object after the last that is listed.

**Test.** `a_listing_that_ends_early_loses_neither_facts_nor_copies` in `crates/store/src/store/bucket/tests.rs`.

**Cost.** One more request for each listing of a journal, and one for each missing copy.

**Found by:** an independent test of what Tidelock assumes of disks and buckets.
