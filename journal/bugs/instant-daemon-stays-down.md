# A server that gave up while bash ran only builtins stayed down

**How it showed.** With `server &` as the last program of a bash script, a server that gave up on a disk error before bash exited was never started again, and the run passed.

**Cause.** Once the job is dead, bash makes the same calls with a `wait` as without.

**Fix.** [A control with no faults says whether it is a launcher](late-quitter-stays-down.md).

**Test.** `endings::a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job`.

**Cost.** That of the control.

**Found by:** not recorded.
