# A watchpoint on memory that was unmapped ended the session

**How it showed.** gdb lost its connection, with a false ENOMEM. Counted, so did any watchpoint at `system()`.

**Cause.** `unmap` lifted no guards, and a new process inherited guards for pages that it lacked.

**Fix.** Guards are lifted before every unmapping and every fork.

**Test.** `a_watchpoint_outlasts_its_mapping_and_a_spawned_child` in `tests/tests/debug.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
