# A shell's calls set off faults

**How it showed.** `ls` at 3 s brought on the power cut that the run had at 8 s.

**Cause.** Its passes of call sites were counted like any process's.

**Fix.** A process that belongs to the shell passes no call site.

**Test.** `faithful_tools::a_shells_own_calls_set_off_no_fault`.

**Cost.** One look at the process for each pass, on hosts with chaos or triggers. Not measured.

**Found by:** an independent test of the tools.
