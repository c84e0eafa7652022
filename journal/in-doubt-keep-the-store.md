# In doubt, keep the store

**The problem.** Kills and power cuts cost the fleet nothing, but its own deleting did. Testers lost confirmed results in four ways that have one cause: something was taken for the owner's latest word that wasn't.
A backup's retention was, a returning journal's retention was, a client's date was, and so was a deletion from before a rollback.

The oracle is `fleet/src/keeper/deletion_model.rs`. It draws histories of starts, orders, deletions, settings, backups, foundings on any journals, joins, receipts and wrong clocks, and lets the real rules decide. Only the model knows the true order.
It has its own journals, so the keepers' plumbing is left to `tests/tests/deletion`. The options below were weighed on paper, unless a figure says otherwise.

## Which is later, a deletion or a use?

A deletion meets a use that it never saw. If only a skipped keeper had that use, the deletion is later, and the store must go. If the keepers went back and the use came then, it must stay. The two cases have the same facts.

| option | |
|---|---|
| Give each start or reuse a generation, and have a deletion name one | Every result would have to name its generation, and workers of 0.11.0 don't. A new generation takes over results that the deletion has absorbed and a compaction has dropped, so it needs overruling all the same |
| Always keep the store | Simple, but a skipped keeper's return brings back a store that was deleted while it was away |
| Compare dates | One slow submitter loses its results |
| Count a deletion as later if it knows every skipping | That was the rule. It lost data after a rollback with no skipping |
| The same with every founding | The verdict depends on which third journal a keeper has merged first |
| **Note the founding of each use. A deletion is later than all uses of the foundings that it names** | Chosen. Clusters don't overlap, so this needs no clock. A use and its note are in one journal, so the order of merging doesn't matter |

The note also ends the limit of 10,000 uses. A keeper that joins used to take its cluster's deletions unseen, and now judges them too, as a keeper does for receipts of a later use. Voters then drop the deletion, and found a new cluster.
Receipts need one more test. Clients keep them for good, so they hold many uses that a rollback lost *before* the deletion, in foundings that it never knew. There a date must agree too. At first that was the submitter's alone, and a slow one lost its results, so the note has the keeper's date as well.

The model found one flaw in that rule, in the 2,585th history. Two ledgers that were apart each use a store and delete it, and a third has only one of the uses. A keeper judges one deletion at a time, so the store is kept in one order of merging, and deleted in another.
No result is lost either way. To judge all deletions together would take all journals at once, so the model allows it.

It later found another. A use that 0.11.0 had left unnoted got a note from a journal that had restored it from a receipt, and so lost its objection, but only in some orders of merging. A use that precedes its note now stays unnoted.

## Which retention is the latest?

| option | |
|---|---|
| The highest version | That was the rule. Versions count settings in one ledger |
| Make the version a time | It rests on clocks just after a restore, and does nothing for a setting that is simply lost |
| Suspend it at each founding | Every restart of a single keeper would stop it |
| **A setting names what it replaces. All that nothing replaces hold together, and a restore is one more thing to replace** | Chosen. The latest word is always among those heads, or a doubt is |

A crash between a founding on copies and its note would hide the restore, since the copies count as originals once they are stamped. So no stamp fits until the journal has the note.
Snapshots of whole disks look like a crash. Shelves now keep receipts for settings, any receipt that restores a fact suspends the retention, and a keeper waits an hour before its first deletion.

## How old is a store?

| option | |
|---|---|
| The keeper that takes an order stamps it | One keeper's clock decides |
| Count only the time for which keepers have served | No date matters, but a fleet that is often off keeps stores for several times as long, and two ledgers that were apart have different counts |
| **The elected keeper notes that a store is idle, at the latest time that most clocks allow. It deletes by the earliest** | Chosen. A minority of wrong clocks can only delay a deletion |

A single keeper has no majority to ask, so a date that gains a tenth of the retention's age on the monotonic clock suspends the retention. Across a restart only the ledger's last date can show that, and a long outage looks the same.

At first a note outlived a doubt, which lost stores that a slow clock had noted, or that were used after a backup. Now each doubt or restore voids all notes, and a recorded date that is later than the note counts instead.

Until such a doubt, stores that 0.11.0 left keep their recorded dates. To date them all from the upgrade would have held a whole retention's worth of old stores for as long again.

## The format

Keepers are upgraded one at a time, and one of 0.11.0 stops at a kind of fact that it doesn't know. To write new kinds only once all keepers answer as new would never write them while one is dead, which is when they matter.
But every release ignores the bytes after a fact, and keepers pass those on. So all that is new is an addendum to a fact that they know, and a note follows a withdrawal of no orders. No journal, receipt or position changes.
The new rules hold once all keepers run them.

A store's life costs about five more facts of some 60 bytes each, and two more commits.
