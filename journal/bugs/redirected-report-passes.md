# Python's assertion passed if `sys.stderr` was not descriptor 2

**How it showed.** Under a `restart` policy, a failed assertion passed after `sys.stderr = open("log", "a")`, with a `sys.excepthook` that logs to a file, and with `2>&-`.

**Cause.** Only writes to descriptor 2, and to the listed logs, were read for reports.

**Fix.** In a program whose file is called `python*`, a traceback that is written from the interpreter's own report, or from a hook, makes that descriptor count as stderr.
One that was started with no stderr prints nothing, but its stack at the exit shows that an exception ended it, and the run could not be decided. [What is left](unreported-defect-passes.md) leaves no evidence.

**Test.** `endings::pythons_defect_is_found_wherever_it_has_pointed_its_stderr`.

**Cost.** The last 32 KiB of each `write` of Python's are read once more.

**Found by:** not recorded.
