# A rollback was mended with no warning

**How it showed.** The commit that restored a ledger from receipts landed, and its keeper died before it answered. The next offer found nothing lacking, so neither the client nor the keeper
ever said that the ledger had gone back.

**Cause.** Both learnt of the lack only from the outcome of the commit.

**Fix.** A client first asks how many facts of a batch are lacking, and both sides report that before anything is committed. The client remembers what it has reported for each batch, so a repeated offer counts nothing twice.
A keeper of 0.11.0 ignores the new header, and restores at the first call, which gives the same count.

**Test.** `keepers::receipts::a_rollback_is_named_once_though_the_keeper_dies_as_it_restores_the_facts`.

**Cost.** After a rollback each batch of receipts is sent twice.

**Found by** a study of the tests that fail by chance.
