# A sweep waited for an order that had gone back

**How it showed.** All keepers were restored while a sweep was attached whose receipts had been deleted. It waited beside an idle worker, and said nothing.

**Cause.** Nothing compared what the submitter knew with what the ledger still had. It could also have reported results that were gone.

**Fix.** Any restore brings a new dispatcher. Whenever a submitter meets one, it reads the ledger afresh, and exits with 4 unless that has its order and every result that it knows (`sweep/src/submitter/rollback.rs`). Only to place the order again was rejected, since the sweep's name and files may be gone too, and the same command restores them all.

**Test.** `a_submitter_whose_order_has_gone_back_with_no_receipt_says_so` in `tests/tests/workers/recovery.rs`.

**Cost.** A submitter reads its sweep's facts once more at its start, and after each election. Not measured.

**Found by:** an independent test of hunts and sweeps.
