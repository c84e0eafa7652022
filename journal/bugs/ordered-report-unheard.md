# An ordered command's report was heard nowhere

**How it showed.** A thread of a tool that `Cluster.run` had started failed an assertion, and the run passed.

**Cause.** Its output went only into notices, and its other text was dropped as a probe's is.

**Fix.** Only a probe's text and the user's shell's are dropped. An ordered command's output is also its host's, but makes no service ready.

**Test.** `what_an_ordered_command_writes_is_judged_on_its_host` in `tests/tests/unheard.rs`.

**Cost.** That output is in the trace once more.

**Found by:** an independent test of verdicts.
