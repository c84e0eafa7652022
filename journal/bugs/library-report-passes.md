# A defect passed if a library that we didn't know printed it and went on

**How it showed.** A handler of `wsgiref` failed with an `AttributeError`. The library printed the stack on stderr, answered with 500, and the run passed. So did a failed callback of `concurrent.futures`,
and a thread that ended with a program's own subclass of `AssertionError`.

**Cause.** A report that a process outlives was known by its first line, and a defect by its exception's name. `wsgiref` prints a bare traceback, just as a program does that has handled an error.

**Fix.** A traceback begins at the frame that caught it. If that is a `try` for all exceptions in Python's library or an installed package, and a later frame is the program's, then no handler of the program's stopped it, and it counts as uncaught
(`kernel/src/process/tracebacks.rs`). The functions that only carry an exception to the program, as a future's result or to its error handler, are listed and exempt. An exception's class is looked up in the sources that the process has opened. With no look at the `try`, a correct program that logged the results of `asyncio.gather` could not be decided.

**Tests.** `endings::a_defect_that_only_a_library_has_caught_is_no_pass` and `a_subclass_of_assertion_error_is_an_assertion`.

**Cost.** A program that prints a defect which an unlisted library has carried to it needs `harmless_reports`. The trace has a new event. Such a subclass has `AssertionError: ` before its name in a signature.
[Some cases are left](unrecognised-report-passes.md).

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
