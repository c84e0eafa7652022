# One of several daemons stayed down after an error of the disk

**How it showed.** A script leaves two daemons. One gives up on a full disk, with 0 or before the script has exited. It was not started again while the other lived, so its clients were blamed, or the run passed without its recovery.

**Cause.** The supervisor only asked whether any of the family was left, and [the control](late-quitter-stays-down.md) whether the process leaves any daemon.

**Fix.** Both count. The supervisor records how many daemons are left when the launcher or one of them ends. If that follows an error of the disk, and the run without faults has more at that time, the run begins anew
with the number in its plan, and the whole service starts again when the fault ends. A job that a living daemon casts off doesn't count.

**Test.** `endings::one_of_several_daemons_that_gives_up_is_started_again_at_once`.

**Cost.** A control for each run in which a launcher loses a child after an error of the disk, even if it leaves a daemon. Two records change, and `launchers` in a manifest has the numbers.

**Found by:** not recorded.
