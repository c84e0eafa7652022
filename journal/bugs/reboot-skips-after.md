# A group's own step was not awaited after a reboot

**How it showed.** With `after: db/mount` in the group `db`, a server started before its own host's step had run again.

**Cause.** A word that names a group was only a barrier, which stays open.

**Fix.** The host's own members of such a word are also awaited as its own processes.

**Test.** `services::a_groups_own_step_is_awaited_again_after_a_reboot`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
