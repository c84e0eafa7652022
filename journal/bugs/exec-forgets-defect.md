# Open: a wrapper that execs after a defect can hide it

**How it shows.** Under a `restart` policy, `server & sleep 2; exec client` passes though the server has failed an assertion. So does `server; exec test $? = 0`.

**What was tried.** A process's failed descendants used to be forgotten when it ran `exec`, so `server || exec report` passed too. Now they are kept, and each gets [a control](cleanup-replaces-assertion.md) in which it succeeds. If the wrapper then runs another command, and doesn't fail in the same program, the run is undecided: `test-for-feature || exec old-server` is the same script. That costs up to eight controls for a wrapper that execs after a harmless assertion and later fails. The test is `endings::a_wrapper_does_not_shed_a_defect_by_becoming_the_program_that_reports_it`.

**What is left.** The wrapper execs the same command in the control, or one that differs only in words with digits, which the trace's hash of a command leaves out. Any other end may then be due to a shift in time among faults, and `test-for-feature; exec server` must not be put in doubt by that. A control that withholds the defect's exit could tell the first case apart; it has not been built.

**Script.** `tests/known_bugs/verdicts/exec-forgets-defect`.
