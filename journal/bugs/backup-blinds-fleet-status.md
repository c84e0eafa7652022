# A restored backup that lacked one large fact blinded `fleet status`

**How it showed.** A sweep began between the backups of a keeper's inputs and of its journal. After a restore it could be neither read nor repaired, and `fleet status` failed for the whole fleet.

**Cause.** The journal referred to a large fact with no input, on which every follower failed. Receipts gave inputs back only together with missing facts.

**Fix.** A client that is told that an input is missing offers the copy in its receipts. If nobody has one, `sweep --verify` [gives the fact up](large-fact-unrepairable.md). The dispatcher reads around it.

**Test.** `a_large_fact_that_all_keepers_lack_comes_back_from_receipts` in `tests/tests/keepers/receipts.rs`.

**Cost.** None known.

**Found by:** an independent test of the operator's tools.
