# Open: a script is blamed for the assertion of an earlier command

**How it shows.** A script tests for a feature with `assert` and `2> /dev/null`. Within a second its server fails for a good reason, and the run fails for "a defect".

**Cause.** [A wrapper has the reason](child-defect-unseen.md) of any descendant that failed in the last second.

**Tried.** Giving a wrapper that ends with a younger child's status only that child's reason. It [passed a real assertion](cleanup-hides-assertion.md), and was undone.

**Script.** `tests/known_bugs/verdicts/earlier-command-blamed`.
