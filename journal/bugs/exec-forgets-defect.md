# Open: a wrapper that execs after a defect hides it

**How it shows.** Under a `restart` policy, `server || exec report-failure` passes though the server has failed an assertion. So does `server & sleep 2; exec client`.

**Cause.** `Causes::find` forgets a process's failed descendants when it execs, so that `test-for-feature; exec server` is not blamed.

**What was tried.** No fix has been built. `test-for-feature || exec old-server` is the same program as the first case, so the best answer is undecided. That needs the failures kept across `exec`, and [a control](cleanup-replaces-assertion.md) for each. It must not put `test-for-feature; exec server` in doubt when the control merely shifts the server's timing among faults.

**Script.** `tests/known_bugs/verdicts/exec-forgets-defect`.
