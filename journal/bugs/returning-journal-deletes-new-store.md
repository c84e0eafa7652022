# A skipped journal's return deleted a store that had been begun again

**Found by** the author of the deletion of stores, before any release had it.

**How it showed.** A store was deleted. Two keepers went back to backups, and went on without the third. The same scenario was swept under the same name, and so with the same id. When the third returned, its deletion absorbed the new results.

**Cause.** A receipt's deletion was compared with the store's uses. A journal's was merged by union.

**Fix.** A keeper that is brought a deletion which doesn't list all of the store's uses refuses the page, and tells the others. One that doesn't vote and has that deletion writes its journal again without it, and the merge begins anew.
A keeper that has just learnt that it was skipped judges nothing, so a deletion by the others also takes an order that only its own journal had. [That rule was later replaced](returning-keeper-undoes-deletion.md).

A random id for each store that is begun while a journal is skipped would have been shorter. It would split each name that both sides have swept, and would not save a store that was only ordered again.

**Tests.** `deletion/skipped.rs`, for a keeper that joins and for one that takes part in a founding.
