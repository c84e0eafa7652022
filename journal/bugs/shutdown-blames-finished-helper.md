# A helper's answer was taken for a failure

**How it showed.** `[ -f seed ] && load &` or `timeout 5 tail -F log &`, followed by `exec server`, failed the run.

**Cause.** Every zombie with a status other than 0 was blamed.

**Fix.** A zombie that is no server, and has written nothing to stderr, is left alone if it is a filter, a `timeout` with 124, or a subshell that passes such a status on, or exits with 1 though its last program hasn't failed.

**Test.** `entry_points::a_helpers_answer_is_no_failure_though_nobody_waits_for_it`.

**Cost.** A subshell's silent `exit 1` passes if nobody waits for it and its parent runs on.

**Found by:** an independent test of verdicts.
