# Open: a background server that gives up with 0 can stay down

**How it shows.** A job meets a full disk, and exits with 0 after 0.2 s. Meanwhile its launcher fails to write a file. The job is never started again, and the run passes. So it does if the error was a grandchild's.

**Cause.** [A job that exits with 0 counts only if it or its child met the error](finished-job-reruns-step.md), and a service remembers only its latest error, in `DiskError::met_by`.

**Tried.** Nothing yet. Each process could keep the latest error that it or a descendant has met.

**Script.** `tests/known_bugs/verdicts/quiet-job-stays-down`.
