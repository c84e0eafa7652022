# `--seeds 0..2,000` swept three seeds

**How it showed.** It exited with 0.

**Cause.** The test for thousands was skipped if the text began with 0.

**Fix.** Every part but the first is tested.

**Test.** `misspelt_checks::so_are_those_that_begin_with_zero`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
