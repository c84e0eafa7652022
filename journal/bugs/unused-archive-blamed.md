# A client was blamed, by a guess, for a zipapp's traceback that it had logged

**How it shows.** A client logs its `ConnectionError`, which quotes the handled `TypeError` of a zipapp on the same host, and exits. The run fails. `harmless_reports` settles it.

**Cause.** [A frame in an archive](unopened-source-passes.md) is a program's own if any process of the host has read that archive. Before that fix, a zipapp's own defect passed, which is worse.

**Not yet tried.** Asking whether the writer itself has opened it. An archive can have any name, so each process would have to keep all the paths that it opens.

**Fix.** [The contract](../contract.md). Nothing guesses whose a report is, or why a process exits. The run fails plainly, for an exit and a report that the scenario doesn't allow, and prints the entries with which it passes.

**Test.** `ends::a_right_program_that_prints_a_report_fails_until_that_is_allowed`.

**Found by** an independent tester of that fix.
