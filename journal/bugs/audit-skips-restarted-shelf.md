# An audit passed over a shelf that restarted

**How it showed.** A shelf was down for a moment during `fleet audit`. The audit exited with 0 and called the fleet whole, though rotten copies were unread.

**Cause.** A copy on a silent shelf has no step to take, so its store counted as read and was closed. The status at the end asks only for sizes.

**Fix.** The demand begins again when a shelf has come back since, and the command asks once more after the status. After eight returns it fails, and names the shelf.

**Test.** `a_demand_for_all_bytes_reaches_a_shelf_that_was_away_when_its_sweep_was_closed`, in the crate `fleet`.

**Cost.** Each return has all shelves read again.

**Found by** an independent test of the operator's tools.
