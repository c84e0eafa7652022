# Receipts brought a result back without the list of its files

**How it showed.** A worker's receipts were deleted after it had read a sweep's layers, and it then committed a result. The keepers went back, and the sweep was started again with a changed file. The worker's receipt restored the result, which counted for the new file, with no `SPLIT`.

**Cause.** Nothing tied the receipt for a result to those for its layers. A page's receipt also claimed all earlier pages.

**Fix** (`fleet/src/client/ledger.rs`). Before a client commits a result, or keeps a receipt for one that it has read, it gets receipts for all of that sweep's layers. That costs one more call each time. A page that follows a gap claims nothing before it.

That left a layer's receipt that is damaged, and a rollback between a reader's two calls. So a keeper now signs, with any fact about a sweep's runs, the cursor at the end of that sweep's layers, and takes the fact back only if it holds those layers (`fleet/src/keeper/ledger.rs`). Otherwise the client warns, and the seed counts as not run. A cursor is a sum, which a journal with another order has never been at. So layers are offered first, each page with the cursor at which it began, and the keeper retraces the sums. A receipt grows by some 55 bytes, however many layers there are. One that was stored without such a cursor is taken as before.

**Not chosen.** Each result could name its layers, and count only where the ledger has them all. But a result would grow by 32 bytes for each layer, and one hash over them all would not survive a merge in another order.

**Test.** `a_result_that_receipts_bring_back_brings_the_list_of_its_files` in `tests/tests/workers/stale.rs`, and the three tests with layers in `tests/tests/keepers/receipts.rs`.

**Found by** a reading of the fix for [stale-worker-mixes-files](stale-worker-mixes-files.md).
