# The CI script advised `--allow-checkers` with no checker

**How it showed.** It did so for a `history` check that got no operation.

**Cause.** It took each check's failure with no time for a checker's.

**Fix.** For such a failure it replays the bundle without checkers, and advises the option only if the replay does.

**Test.** `ci_script::no_checkers_are_advised_for_another_checks_failure`.

**Cost.** A replay for each such command that it prints.

**Found by:** an independent test of hunts and tools.
