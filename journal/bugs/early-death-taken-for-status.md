# A worker that died soon after its sign passed

**How it showed.** Beside a local Redis, even one that had gone, a worker printed its sign and failed half a second later. The run passed.

**Cause.** [The rule for status commands](status-command-taken-for-server.md) asked only that something had listened, and gave a whole second.

**Fix.** That rule is gone. A worker that fails at once makes the same calls as a status command.

**Test.** `entry_points::a_worker_that_dies_soon_after_its_sign_is_no_status_command`.

**Cost.** A status command that prints the sign and fails is blamed again.

**Found by:** an independent test of the fixes for verdicts.
