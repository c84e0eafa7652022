# Open: a step is run again for a job that tolerated an error

**How it shows.** A descendant of a step's background job can't write an optional file. The job does its work, and exits with 0 while the disk is still full. The step is run again, and fails on what it made the first time.

**Cause.** [A job that exits with 0 while the fault lasts is taken to have given up](finished-job-reruns-step.md), if it or a descendant met the error. That held for its children before.
Since [the fix for jobs that stayed down](quiet-job-stays-down.md) it holds for all descendants, so the script's run passed at `e625ede`.

**Tried.** Nothing yet. Undoing that fix would bring back a false pass, which is worse.

**Script.** `tests/known_bugs/verdicts/tolerated-error-reruns-step`.
