# Open: a process that repeats its old line, and would have said the same anew, is taken to be ready

**How it shows.** A shell reads its old log. If that has its line of readiness it prints what it has read, and otherwise it prints the line itself. Then it hangs, and the run passes.

**What was tried.** [Masked runs, and following who may have kept the line](checked-line-makes-ready.md). They catch it if the two branches differ in who reads or prints, or in how the start ends.

**Why it can't be fixed.** Masked or not, it makes the calls of `old=$(cat log); echo up > log`, with the same bytes. That one must pass (`logs::an_old_line_makes_no_server_ready_and_the_same_line_anew_does`).

A line that is kept in a file's name or times [is followed](line-kept-in-names.md).

**Script.** `tests/known_bugs/verdicts/disguised-line-makes-ready`.

**Found by:** not recorded.
