# A deleted store came back after a rollback of all keepers

**Found by** the author of the deletion of stores, before any release had it.

**How it showed.** All keepers were restored from backups. A store that had been deleted since was listed again, with its runs lost, until whoever had deleted it called. A CI job never does.

**Cause.** Only clients kept receipts, and only for the stores that they use.

**Fix.** Every shelf follows the deletions, and keeps their receipts on its disk. It calls every 20 s at least, and within a second of an outage's end. A cluster that is founded on copies of journals lets clients wait for 3 s, so that the shelves come first.
To wait for every shelf would let one dead shelf stop the fleet. A shelf's plan may now read the deletions, which have stores' names and their inputs' hashes.

**Test.** `the_shelves_keep_a_deleted_store_away_though_its_deleter_never_calls_again` in `deletion/receipts.rs`.

**What is left.** If the shelves go back too, or none answers, only a client's receipt helps. Nothing tells a snapshot of whole disks from a crash, so after one of all keepers the store is back for the second that the shelves take.
