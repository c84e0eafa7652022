# A stranger's plan saw one of an earlier release's receipts

**How it showed.** A plan that claimed the id of the user's fleet was sent the facts of the smallest old receipt, which could be a sweep's name and its scenario's path.

**Cause.** Receipts have keyed hashes for signatures, so a keeper can [prove that they are its own](../whose-receipts.md) only on a message that it sees.

**Fix.** The client first reads the keeper's catalog. It shows a receipt only if each fact is in that, or is a withdrawal, which has only the sweep's hash and random ids. Every sweep that was waited for leaves one.

**Test.** `a_receipt_with_text_is_shown_only_to_a_keeper_that_has_its_facts` in `tests/tests/keepers/upgrade.rs`.

**Cost.** If a fleet loses its catalog before its first use after the upgrade, a user with no withdrawal must copy the receipts by hand. Each command then says so, with both folders. Such a keeper can't be told from a stranger's without a message.

**Found by:** the author of the earlier fix.
