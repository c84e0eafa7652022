# An old rerun confirms files that have changed

**How it shows.** A script is changed so that every run hangs. On a machine with no cache, the old store's sweep says "2 passed".

**Cause.** A seed counted as confirmed if it had any rerun, and it had an old one.

**Fix.** It is confirmed only by a result whose files have been seen on this machine.

**Test.** `an_old_rerun_does_not_confirm_files_that_have_changed` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of hunts.
