# A new image's steps never ran

**How it showed.** A broken migration passed, and a sound server that needed its step's file failed.

**Cause.** Only steps with `runs: at_each_boot` were started again.

**Fix.** A finished step runs again if its program or its root is new, unless it `runs: once`.

**Test.** `a_new_image_runs_its_steps_again_unless_they_run_once` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
