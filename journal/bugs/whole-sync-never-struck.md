# A fault that held up `sync` was said not to have struck

**How it showed.** A sweep of a correct program failed.

**Cause.** A call for the whole disk noted no target.

**Fix.** It notes one for each fault that has no `files`.

**Test.** `evidence::a_fault_that_holds_up_a_sync_of_the_whole_disk_has_struck`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
