# A background server that gave up with 0 stayed down

**How it showed.** A job met a full disk, and exited with 0 after 0.2 s. Meanwhile its launcher failed to write a file. The job was never started again, and the run passed.
So it did if the error was a grandchild's.

**Cause.** [A job that exits with 0 counts only if it met the error](finished-job-reruns-step.md), and a service remembered only who had met its latest.

**Fix.** Each process has the latest error that it or a descendant has met. [A control](late-quitter-stays-down.md) has since replaced this.

**Test.** The last two cases of `services::a_step_is_not_run_again_for_a_job_that_has_done_its_work`.

**Cost.** A walk up the tree of processes at each error of the disk.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
