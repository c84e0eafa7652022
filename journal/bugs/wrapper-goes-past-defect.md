# Open: a wrapper that goes past its server's assertion hides it

**How it shows.** Under a `restart` policy, `server; cleanup` passes though the server has failed an assertion. So does `server | tee log; grep -q ok log`, and a loop that starts the server again.

**What was tried.** Blaming a wrapper that fails within a second of the defect caught some of these, and [blamed correct scripts](earlier-command-blamed.md).

**Why no fix is possible.** `test-for-feature; server` is the same program, and must pass: the first command reports an assertion, its status is ignored, and the second's is the wrapper's. Only the commands' meanings differ.

**Script.** `tests/known_bugs/verdicts/wrapper-goes-past-defect`.
