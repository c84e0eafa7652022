# A worker under another account couldn't open the SDK's file

**How it showed.** Its false assertion was lost, and the run passed.

**Cause.** The file belonged to whoever made it, with that program's mode.

**Fix.** Anybody may open that file, whatever its mode.

**Test.** `a_worker_under_another_account_can_assert`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
