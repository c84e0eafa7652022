# A sweep that detached didn't notice a changed file

**How it showed.** A layer named no run that gave a result here, and its file had changed. `sweep SCENARIO --detach` exited with 0, and left the workers to sweep the old file.

**Cause.** Results that rest on a layer which is [not confirmed](store-tests-guess.md) get a rerun before the verdict. A submitter that detaches gives none.

**Fix.** It refuses to detach until every layer is confirmed, whatever the files hold.

**Test.** `a_sweep_does_not_detach_before_it_knows_that_the_files_are_its_own` in `tests/tests/workers.rs`.

**Cost.** If a layer's run is not deterministic, another machine can detach only without the scenario.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
