# One thread's chain of exceptions excused another thread's defect

**How it showed.** Three Python threads died of a chain of errors of the system, while a fourth died of a `ValueError`. Counted, and with `2>&1 | cat`, 4 of 80 seeds passed.

**Cause.** Threads that share a buffer write each other's lines, and the line that links two exceptions took the latest one, whoever's it was.

**Fix.** Among tracebacks that overlap, a link takes an error of the system if there is one.

The same tests found gaps in the table, which are closed: Go's recovered write to a nil map, failed type assertion and panic inside `fmt`, a Java thread with a quote in its name,
and a child of `multiprocessing` with a default name. A `\n` in source code that a traceback quotes is no longer a line break, since what followed it was taken for the exception.

**Test.** `reports.rs`: `a_link_among_tracebacks_that_overlap_excuses_no_defect`, the test after it, `go` and `java`.

**Cost.** A `KeyError` that really is a link can be blamed if another thread's last exception comes just before the linking line, and no call shows whose that is.

**Found by** an independent tester.
