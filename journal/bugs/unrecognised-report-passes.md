# Open: a defect passes if its class or its catcher can't be told, or if its mapped log can't be searched

It breaks P98 and P110 for these. `must_not_print` finds it if it is printed.

**How it shows.** A thread ends with a subclass of `AssertionError` that `type()` has made, or whose module was loaded only from bytecode, and the run passes. So does a defect that a library catches and prints
in another language than Python, or when the program is given with `-c` or is an installed package like that library. And so does a stack in a mapped file that is renamed, is mostly binary, or has over 64 MiB before it.

**Tried.** [Sources and paths](library-report-passes.md) now tell the usual cases, and [mapped logs are searched](unheard-log-passes.md). A class with no source prints only its name, like any error of a program's own.
Only Python's stacks show where they were caught, and two installed packages don't show which is the program. To count every stack [blames correct servers](handled-traceback-blamed.md).
The limits on mapped files keep a database from being read whole at each start and exit.

**Script.** `tests/known_bugs/verdicts/unrecognised-report-passes`.
