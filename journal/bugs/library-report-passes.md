# Open: a defect passes if a library that we don't know prints it and goes on

It breaks P98 for those libraries. `must_not_print` finds it.

**How it shows.** A handler of `wsgiref` fails with an `AttributeError`. The library prints the stack on stderr, answers with 500, and the run passes. So does a failed callback of `concurrent.futures`,
and a thread that ends with a program's own subclass of `AssertionError`.

**Cause.** A report that a process outlives is known by its first line, and a defect by its exception's name. `wsgiref` prints a bare traceback, just as a program does that has handled an error.

**Tried.** No fix was built: it was found late. The callback's first line could be listed. To count every bare traceback would [blame correct servers](handled-traceback-blamed.md) that never even fail.

**Script.** `tests/known_bugs/verdicts/library-report-passes`.
