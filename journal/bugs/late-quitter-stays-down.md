# Open: a background server that gives up with 0 after the fault stays down

**How it shows.** A job meets a full disk, and exits with 0 once the fault is over, before its launcher does. It is never started again, and the run passes.

**Cause.** It looks just like a job that has waited out the fault and done its work.

**Tried.** Taking every such job for a server. That [ran finished steps again](finished-job-reruns-step.md), and failed them.

**Script.** `tests/known_bugs/verdicts/late-quitter-stays-down`.
