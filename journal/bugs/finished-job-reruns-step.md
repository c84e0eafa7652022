# A step was run again for a background job that had done its work

**How it showed.** A step with `sleep 2 &` waited out a full disk and exited with 0. It was run again, and failed on what it had made the first time.

**Cause.** [Any job that ended](plain-daemon-stays-down.md) within 10 s of an error anywhere in its service was taken for a daemon that had given up.

**Fix.** A job that exits with 0 counts only if it or a descendant met the error, and it exits at once or while the fault lasts. [A control](late-quitter-stays-down.md) has since replaced this.

**Test.** `services::a_step_is_not_run_again_for_a_job_that_has_done_its_work`.

**Cost.** A plain job that gives up with 0, before its launcher exits but only after the fault is over, is taken to have finished.

**Found by:** not recorded.
