# A defect passed if a library caught it, printed it and went on

It breaks P98 for these. `must_not_print` finds it.

**How it shows.** A library catches a defect, prints its stack and goes on, and the run passes. That happens in another language than Python, and in Python if the library lies among the program's own files, or both are installed packages.

**Tried.** [Sources and paths](library-report-passes.md) tell the usual cases in Python, and [a program that is given with `-c`](sourceless-report-passes.md). To count every stack [blames correct servers](handled-traceback-blamed.md).

**Why no more is possible.** The script's two files are also a correct program that is ready for a failed job, and only their author knows which one is a framework. The order in which packages are loaded doesn't tell:
the first is the program in `python -m app`, and the library in `gunicorn app`. Stacks in Java, Go and Node.js don't show where they were caught at all.

**Mapped logs.** A stack also passes after 64 MiB of text or 288 KiB of binary data in a file that is mapped only in small parts, or is made writable by `mprotect`. [To search those whole](mapped-log-unsearched.md) left programs that use a database with no result.

A defect also passes if its only own frame is in a method such as `__init__`, of a program that `-c` loads with `exec`, since `dataclasses` makes the like.

**Fix.** [The contract](../contract.md). A report fails the run whoever has caught it. A stack that is only in a mapping is not searched, which is a stated limit.

**Test.** `ends::an_assertion_that_a_framework_prints_and_goes_past_is_a_report`.

**Found by:** not recorded.
