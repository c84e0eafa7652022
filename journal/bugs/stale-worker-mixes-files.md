# A worker ran a new sweep with an old sweep's files

**How it showed.** A worker with no receipts outlived a rollback of the keepers. The sweep was started again under its name, with a changed file. Three of four seeds that must fail were stored as passed.

**Cause.** A worker remembers a sweep's layers by its id, which was the same. Its client knew that the ledger had gone back, offered the receipts that it had, and went on.

**Fix** (`fleet/src/client/mod.rs`). What a worker knows of a sweep lasts only until the next rollback. Its runner has a client that fails from then on, so a job in flight commits nothing and is put back, and the next reads the sweep afresh. The shipped unit and manifest now also give workers a place for receipts.

**Test.** `a_worker_that_outlives_a_rollback_uses_none_of_the_old_files` in `tests/tests/workers/rollbacks.rs`.

**Found by** a reading of the fleet's code by somebody who had not written it.
