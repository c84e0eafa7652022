# A restore of the keepers forgot the copies that had been moved since

**Found by** an independent test of the fleet.

**How it showed.** Both shelves were replaced, and the keepers were then restored from a backup of before that. Every trace was whole on two shelves, and every run was called lost.

**Cause.** No client has receipts for the audit's own copies. The audit found them as strays, and could only delete a stray or leave it.

**Fix.** A stray that is not spare is committed as a copy, if the ledger knows its blob, has not let that expire, and its bytes match. Shelves are listed whenever a keeper is elected.

**Test.** `copies_that_were_made_after_the_keepers_backup_count_again` in `deletion/strays.rs`.

**What is left.** A retirement that no receipt restores must be repeated.
