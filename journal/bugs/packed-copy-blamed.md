# A program was blamed, by a guess, for a report that it had only unpacked

**How it shows.** A server unpacks its old log, which has a stack from before the run, and later exits for want of a peer. The run could not be decided.

**What was built.** [A control alters the frames that guests read from files](own-report-copied-blamed.md). It can't reach one that is compressed or mapped, that two reads cut in half, or that a peer has just made, and [must leave alone a file with a stack of this run](spooled-report-passes.md). It shows nothing if a checksum then turns the program
from its course, or if the copy then has another length or is compressed. Nor does it take back an exception's name that is copied to stdout or to the `logs`, or a failure that was not undecided. Another script's traceback on stdout, on stderr or in the `logs` is left out only [right after an own exception](quoted-traceback-blamed.md). `harmless_reports` settles it.

**Fix.** [The contract](../contract.md). Nothing guesses whose a report is, or why a process exits. The run fails plainly, for an exit and a report that the scenario doesn't allow, and prints the entries with which it passes.

**Test.** `ends::a_right_program_that_prints_a_report_fails_until_that_is_allowed`.

**Found by:** not recorded.
