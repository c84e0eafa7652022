# A keeper's slow date made a new store old

**Found by** an independent test of the fleet.

**How it showed.** A single keeper's date was 8 days behind during a sweep, and was then put right. A retention of 7 days, set again or for the first time, deleted the store at once. 0.11.0 kept it.

**Cause.** Only the keeper's note of idleness counted. A doubt suspended the retention, but left the notes of the wrong clock.

**Fix.** A doubt voids all earlier notes. A store is also never idle from before its last order or result, unless that date lies in the future. See [the design](../in-doubt-keep-the-store.md#how-old-is-a-store).

**Test.** `a_keepers_slow_date_does_not_make_a_store_idle` in `deletion/retention.rs`.

**Cost.** A client whose date is ahead can delay a deletion.

**What is left.** Only a retention in force watches for a jump. Without one, a store is still backdated if its submitter and its workers were as slow as the keeper, as in 0.11.0.
