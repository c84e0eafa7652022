# A step was run again for a job that retried quickly

**How it showed.** A step's background job tried a write every 5 ms until the disk had room, and exited with 0. The step was run again.

**Cause.** [An exit within 10 ms of an error](finished-job-reruns-step.md) was taken to answer it.

**Fix.** [A control with no faults says whether it is a launcher](late-quitter-stays-down.md).

**Test.** `endings::a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job`.

**Cost.** That of the control.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
