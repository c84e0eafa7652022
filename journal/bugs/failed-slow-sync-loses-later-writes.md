# A slow sync that failed lost later writes too

**How it showed.** Under `slow_disk` and `failed_sync`, pages that were written while a sync waited were lost with it. The next sync succeeded without saving them.

**Cause.** The failure took all pages that were dirty when the wait ended.

**Fix.** It takes only those that the sync had submitted, and that have not changed since.

**Test.** `slow_syncs::a_sync_that_fails_loses_nothing_that_was_written_while_it_waited`.

**Cost.** Such a sync compares its pages once more. Not measured.

**Found by:** not known.
