# A guest's `SIGCONT` left a stopped script's children paused

**How it showed.** A watchdog continued every process after a fault's `SIGSTOP`, and only the leader ran on.

**Cause.** The rest [are paused](sigstop-leaves-su-stopped.md), and only a fault ended that.

**Fix.** So does any `SIGCONT` that continues a leader.

**Test.** `entry_points::a_guest_that_continues_a_stopped_script_continues_its_children`.

**Cost.** None.

**Found by:** an independent test of verdicts.
