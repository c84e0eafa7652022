# A skipped keeper's return brought back a deleted store

**Found by** the author of [the overruled deletions](returning-journal-deletes-new-store.md), from reading. The second way was found by this fix's author.

**How it showed.** Two keepers went on without the third, whose journal alone had an order for some store, and deleted that store. All three then founded a cluster, and the store was back.
That took a crash of the third between two pages of its merge. Or it took no crash, but an empty keeper that merged the skipped journal first.

**Cause.** A deletion that doesn't list all of a store's uses is overruled, unless it is the later word. Which side was later was a flag in the memory of the skipped keeper. A crash lost it, and no other keeper had it.

**Fix.** The facts say it. A deletion that is made while a journal is skipped also lists every skipping so far. It stands unless the keeper that merges it knows of a skipping that it doesn't list.
The numbers go among the store's uses, so the format is the same. A deletion of an earlier version lists none, and is overruled: in doubt a store is kept.

**What was rejected.** To keep the flag in a file mends only the crash. To go by whether the note comes before the deletion in the other journal loses data:
a keeper that lags may merge an old deletion after the note, and then pass it on as the later word.

**What is left.** If a deletion was made during a skipping, all keepers go back to before it with no further skipping, the store is used anew, and a newer backup then takes part in a founding, that deletion stands. [A later rule](old-deletion-takes-new-results.md) ended that.

**Tests.** The last two of `deletion/skipped.rs`. A limit on the size of files stops the keeper between two pages.
