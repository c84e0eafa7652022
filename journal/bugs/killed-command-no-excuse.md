# A harmless assertion left its wrapper's run undecided

**How it showed.** Under a `restart` policy, `test-for-feature; server; exit` could not be decided if the test failed an assertion and `SIGTERM` ended the server. It passed if the server exited with 1.

**Tried.** A control in which the test succeeds excused the wrapper if that failed all the same. It [passed wrong programs](wrapper-goes-past-defect.md), so now no later command excuses a defect.
Both forms are undecided, with a message that names the test and `may_crash`, and both pass with that setting.

**Why it couldn't pass.** Call the first command the server, and the second a helper that is told to stop. The script, its calls and their results are the same in every run and every control, and that program must not pass.

**Fix.** [The contract](../contract.md). Nothing guesses whose a report is, or why a process exits. The run fails plainly, for an exit and a report that the scenario doesn't allow, and prints the entries with which it passes.

**Test.** `ends::a_right_program_that_prints_a_report_fails_until_that_is_allowed`.

**Found by:** not recorded.
