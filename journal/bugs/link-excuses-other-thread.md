# One thread's chain of exceptions excused another thread's defect

**How it showed.** Three Python threads died of a chain of errors of the system, while a fourth died of a `ValueError`. Counted, and with `2>&1 | cat`, 4 of 80 seeds passed.

**Cause.** Threads that share a buffer write each other's lines, and the line that links two exceptions took the latest one, whoever's it was.

**Fix.** Among tracebacks that overlap, a link takes an error of the system, if there are more of those than links. To take one whenever there was any blamed 7 of 24 seeds in which two threads each turned a `KeyError` into a refused connection.

**Still open.** A whole traceback that comes between another thread's exception and its link reads just like one thread's output. If only a relay's copy is searched, nothing tells them apart: `tests/known_bugs/false-pass/relayed-link-excuses`.
The kernel would have to search what is written to a pipe that a relay copies. Nor does the rule help if the chains have too few errors of the system.

The same tests found gaps in the table, which are closed: Go's recovered write to a nil map, failed type assertion and panic inside `fmt`, a Java thread with a quote in its name,
and a child of `multiprocessing` with a default name. A `\n` in source code that a traceback quotes is no longer a line break, since what followed it was taken for the exception.

**Test.** `reports.rs`: `a_link_among_tracebacks_that_overlap_excuses_no_defect`, the test after it, `go` and `java`.

**Cost.** A `KeyError` that really is a link can be blamed if another thread's last exception comes just before the linking line, and no call shows whose that is.

**Found by** an independent tester.
