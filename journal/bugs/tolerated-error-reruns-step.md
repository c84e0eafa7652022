# A step was run again for a job that tolerated an error

**How it showed.** A descendant of a step's background job couldn't write an optional file. The job did its work, and exited with 0 while the disk was still full. The step was run again, and failed on what it had made the first time.

**Cause.** [A job that exited with 0 while the fault lasted was taken to have given up](finished-job-reruns-step.md), if it or [a descendant](quiet-job-stays-down.md) had met the error.

**Fix.** [A control with no faults says whether it is a launcher](late-quitter-stays-down.md).

**Test.** `endings::a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job`.

**Cost.** That of the control.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
