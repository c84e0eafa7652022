# A copy between two slow files never returned

**How it showed.** Under `slow_disk`, `copy_file_range` or `sendfile` from a direct file to a direct or synchronous one hung for as long as the fault lasted.

**Cause.** Each end of each piece waited by itself, but a call remembered only one wait. At each attempt the read used up the wait that had ended, and the write began another.

**Fix.** The call waits, not its pieces: once for its direct files before it moves anything, and once afterwards for its sync.

**Test.** `slow_syncs::a_copy_waits_once_for_its_direct_ends_and_once_for_its_sync`.

**Cost.** Every read and write tests two flags of its file. Not measured.

**Found by:** an independent test of the kernel.
