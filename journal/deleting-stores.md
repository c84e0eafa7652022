# Deleting from a ledger that only grows

**The problem.** No store could be listed or deleted. Five builds of 20 MiB held 103 MiB on each keeper for good, and a journal never shrank.
But all that makes the keepers safe rests on facts only being added: journals merge by union, any backup may be restored, and receipts put back whatever is missing. Each of those would undo a deletion.

The oracle is `tests/tests/deletion/oracle.rs`: users start, fill, read and delete stores that share their files, while keepers and shelves are paused, killed, emptied and put back to old backups.
The options below were weighed on paper against it, unless a figure says otherwise.

## A deletion absorbs its store's facts

A ledger that has the deletion takes no other fact of that sweep. Union is then still a join, so order and repetition still don't matter. The hard part was the *position*, by which keepers compare journals and clients notice a rollback.

| option | |
|---|---|
| Keep each dropped fact's id | Positions stay as they are. But 16 bytes on disk and 28 in memory stay for each fact, so the index, which is most of a keeper, never shrinks |
| Put a count and a sum in place of a run of dropped facts | Two keepers that had seen different parts of a store before its deletion could never be equal again |
| All keepers compact at one agreed point | Needs a new step of the protocol, and a rule for each backup from before it |
| **A position leaves absorbed facts out** | Chosen. It is the same whether or not a journal still holds them, so each keeper compacts when it likes, and no other notices |

Such a count would go down at a deletion, and the keepers' model relies on its growing. So the number of deletions is its upper half. With no deletion a position is what it always was, and old journals, stamps and receipts need no migration.

A compaction forgets the positions before its deletions. A client that names one offers its receipts, which is right and slow. A keeper remembers the last few thousand that clients have named, or a thousand idle workers would all do so at once.

**While serving, or at a start?** To leave the cluster, compact and join again would have been a few lines. But two keepers that do so together, or one beside a dead one, stop the fleet until all are back. So the new file is written beside the old, and appends wait only for the last few facts.

## A decision may be stale

An elected keeper can stand still between deciding that a store is idle and committing its deletion. So the block in etcd carries the condition that the store's entry still ends where it did, and every voter judges that alike. A compare-and-swap in etcd would fail whenever any store had a commit.

## The same name again

A sweep's id is the hash of its definition, so the same scenario under the same name would have been deleted from the start. The definition now counts the deletions of its name.
A random number there would also survive a rollback, but two ledgers that were apart would then split every name that both had swept. The count alone has a hole: after all keepers go back to before a store's start, it may be started again with the same id, and the old deletion's receipt would take it.
So a deletion lists the starts and orders that it knew, and a receipt restores it only if the store has no others. A skipped journal that returns is [held to the same rule](bugs/returning-journal-deletes-new-store.md).

## Inputs

An input is stored before any fact names it, and is shared by its hash. So "no store names it" is true of every upload for a while.

| option | |
|---|---|
| Free what nobody has named or brought for a day | Rests on time. A paused submitter, or a receipt that comes after a day, loses files |
| Count references on the keepers | A retry counts twice, and a restart forgets the uploads under way |
| **Free only what a deleted store has named; mark, read the ledger, then delete. A submitter *holds* its files once a fact names them** | Chosen. No pause changes the outcome (`keeper/inputs/freeing.rs`) |

An upload that no fact ever named stays. A submitter [may be killed at any point](bugs/killed-submitter-loses-freed-input.md). One of an earlier version doesn't hold: if a file is freed just then, the status names the store, and the next submitter restores it.

## Copies

The elected keeper deletes a store's copies from its facts, and only then lets those be dropped. That alone misses a shelf that is away, or comes back from a backup. Each blob begins with its sweep's id, so a listing finds the rest on positive evidence.
The same listing [ended the orphans](bugs/orphan-copies-stay.md). Listing alone would have cost all the shelves' names for each deletion.

## What went wrong on the way

- The first plan put deletions in the catalog. A build of `2d8b375` reads all of that, and stops at a fact that it doesn't know, so one deletion would have ended every old worker and deputy. They are a topic of their own.
- Two shelves' strays of one store were ordered deleted at once, each on the condition that the store had not changed. One always lost. It now tries again.
- The first census read every sweep's definition under its lock. One that is lost takes 20 s to miss while a keeper is paused, so no status got through. A fault test of the shelves found that. Documents are now read outside the lock, and only for a caller that needs them.
