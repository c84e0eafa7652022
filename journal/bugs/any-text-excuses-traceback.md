# Any text at a Python program's end excused its traceback

**How it showed.** Under a `restart` policy a program printed its fatal exception, waited for a thread, and exited with 1. It passed if stderr was flushed at its end, if an exit handler printed there,
or if it called `sys.exit("fatal")` 10 ms later. So did one whose assertion went to stdout after a harmless traceback on stderr.

**Cause.** [Any write with no Python code on the stack](handled-traceback-blamed.md) was taken for a message of `sys.exit`, and any wait for going on with other work.

**Fix.** The write must come from `PySys_WriteStderr`, and over a second after the traceback. Otherwise the run could not be decided. A defect on any stream is preferred to a harmless report.
A handler that cleans up for longer and then gives `sys.exit` a message has that for its reason, as one that raises another exception has: only the message's meaning differs from a program that went on.

**Test.** The last `Undecided` cases of `endings::an_exception_that_was_handled_is_not_blamed_for_a_later_exit`.

**Cost.** A program that exits for another reason within a second of a handled defect is undecided.
