# A compaction was taken for a rollback

**Found by** an independent test of the fleet.

**How it showed.** After a store was deleted and the journals compacted, an election made each busy worker throw its run away, since "the fleet's ledger has gone back".

**Cause.** A compaction forgets old positions. A client that named one offered its receipts, and counted that as a rollback whatever came of it.

**Fix.** Each answer of the ledger names its cluster. A ledger can go back only between two clusters, so a client that has met just one, and has restored nothing, counts no rollback.

**Test.** `a_compaction_is_not_taken_for_a_rollback_and_a_rollback_is` in `deletion/receipts.rs`.

**What is left.** The client still offers all its receipts. A worker that has outlasted a restart of all keepers repeats its jobs at the first such offer.
