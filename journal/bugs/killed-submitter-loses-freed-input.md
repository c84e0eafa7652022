# A killed submitter could leave a store without an input

**Found by** the author of the deletion of stores, before any release had it.

**How it showed.** A submitter stored a file that another store had too. That store was deleted, and the file freed. The submitter committed the layer or the order that named the file, and was killed before it could check.
The store then needed a file that no keeper had.

**Cause.** The check that makes freeing safe needs a fact that names the file. That fact was the very one that workers act on.

**Fix.** A submitter first commits a fact that keeps the file and needs nothing: the layer's offer, or a withdrawn order with the build. It then holds the file, and only then commits the layer or the order.
A submitter that joins a store holds its files too, since the one that named the store may have died. No fact is new, so keepers and stored ledgers are as they were.

A keeper could instead have made each such commit conditional on no freeing having begun. That would cover older submitters, but needs a fence in the ledger for each round, and keepers of `2d8b375` know no conditions.

**Test.** `sweep/src/tests/freeing.rs` frees every input that it may before each commit, and requires the store to be whole after it.
