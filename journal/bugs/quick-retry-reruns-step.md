# Open: a step is run again for a job that retried quickly

**How it shows.** A step's background job tries a write every 5 ms until the disk has room, and exits with 0. The step is run again. With a try every 0.3 s it isn't, nor was it at `0a6bfe8`.

**Cause.** [An exit within 10 ms of an error](finished-job-reruns-step.md) is taken to answer it, though a write has succeeded since.

**Tried.** Nothing yet. A later write that succeeds could clear the error, unless it is only the job's complaint.

**Script.** `tests/known_bugs/verdicts/quick-retry-reruns-step`.
