# Seeds stayed finished after their fleet's bucket was emptied

**How it showed.** For up to a day, `results` and `sweep` exited with 0 while no seed could be fetched.

**Cause.** The audit looks at a bucket's sizes once a day, and vouched for a blob all that time.

**Fix.** It vouches for nothing in a bucket, so a command asks for each size itself. Such a command also has the audit look at 32, and one copy that has vanished has all on its shelf looked at again (`fleet/src/audit/`).

**Test.** `no_seed_is_called_finished_once_its_bucket_has_been_emptied` in `tests/tests/shelves/bucket.rs`, and `a_copy_that_vanishes_puts_all_on_its_shelf_in_doubt`.

**Cost.** On a fleet with a bucket, `results` makes one request for each blob, 32 at a time, and `sweep` does so at its start and its end. Not measured.

**Found by:** an independent test of the fleet.
