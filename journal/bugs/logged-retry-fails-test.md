# A logged retry failed a marked test

**How it showed.** A test logged a caught `AssertionError`, tried again and passed, yet the run failed. A logged warning also showed in `capsys`.

**Found by:** an independent test of the fixes of import.

**Cause.** The handler that lets the verdict hear logs printed every traceback, to whatever `sys.stderr` then was.

**Fix.** It writes to the process's first stderr, as do the hooks for dead threads. It prints a traceback only with a library's error, which is how an exception that escapes a task shows. Of any other it prints the text, which checks still read.

**Test.** `test_plugin.py`: `test_what_the_test_has_caught_is_no_report_and_capsys_hears_no_log`.

**Cost.** Not measured.
