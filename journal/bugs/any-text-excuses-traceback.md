# Any text at a Python program's end excused its traceback

**How it showed.** Under a `restart` policy a program printed its fatal exception, waited for a thread, and exited with 1. It passed if stderr was flushed at its end, if an exit handler printed there,
or if it called `sys.exit("fatal")` 10 ms later. So did one whose assertion went to stdout after a harmless traceback on stderr.

**Cause.** [Any write with no Python code on the stack](handled-traceback-blamed.md) was taken for a message of `sys.exit`, and any wait for going on with other work.

**Fix.** No message excuses it: the run could not be decided. A defect on any stream is preferred to a harmless report.
A rule that believed a message for `sys.exit` which came over a second later passed a handler that cleaned up for two, and was undone.

**Test.** The last `Undecided` cases of `endings::an_exception_that_was_handled_is_not_blamed_for_a_later_exit`.

**Cost.** A program that exits for another reason after a handled defect [is undecided](handled-traceback-blamed.md).

**Found by:** not recorded.
