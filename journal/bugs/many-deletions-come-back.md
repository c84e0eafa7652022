# Hundreds of deleted stores were shown after a rollback

**Found by** an independent test of the fleet.

**How it showed.** Clients were held off for 3 s, and 240 deletions took longer to restore.

**Cause.** Each took several rounds of its own.

**Fix.** A batch is judged from the keeper's own journal, and committed at once. Clients also wait until no deletion has come for 2 s.

**Test.** `no_client_is_shown_any_of_many_deleted_stores` in `deletion/receipts.rs`.
