# A worker stored runs of an old file in a store that had been emptied

After the store was emptied and a file edited, a running worker went on with the old file. Seeds that fail were stored as passed. This is K13 too.

**Cause.** The sweep's identity covers neither the files that guests read later, nor which start this is.

**Fix.** The head has a random number, which is in the queue's name and in every record. Records with another number don't count. A worker looks at
the head when it is idle, and once a minute otherwise, and joins afresh if it has changed. `starts/` keeps the number in case the head is lost.

**Test.** `a_worker_follows_a_store_that_is_emptied_and_uses_none_of_the_old_files` in `tests/tests/workers.rs`.
`results_are_kept_when_the_head_is_mended_and_not_when_the_store_is_emptied` in `tests/tests/stores.rs`.

**Cost.** New fields in the head and in records; older stores can still be read. While the queue is empty, each worker asks the store three small
things every three seconds.

**Found by** the review that began this round of fixes.
