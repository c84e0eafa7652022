# `results --json` gave an outcome that scripts don't know

**How it showed.** A run [whose check had no input](unwatched-log-passes.md) was `undecided` there, with no `failures`. A script that looked for `failed` and `stopped` took it for a pass.

**Cause.** The manifest's outcome was printed as it was.

**Fix.** Such a run is `failed`, with a signature for each input that it lacked, and `"undecided": true`. The recipes for CI prefer a run that has really failed.

**Test.** `verdicts::scripts_are_told_that_an_undecided_run_has_failed`.

**Cost.** A sweep that passes, because some seed had the input, can have such lines.

**Found by:** not recorded.
