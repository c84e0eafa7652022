# A defect that a program kept to itself passed under a restart policy

**How it showed.** `try: serve()` with `except Exception: sys.exit("fatal error")` hides a failed assertion, and so does a `sys.excepthook` that prints no traceback. The process is restarted, and the run passes.
It takes no restart if an `IndexError` ends a task of `asyncio` that the program keeps and never awaits. Python reports that only when it collects the task, which it doesn't while the server runs. So it is with a future of a pool of threads.

**Tried.** [Reports are now followed to any descriptor](redirected-report-passes.md), and the stack shows an uncaught exception where stderr is closed. Here there is no report. The silent hook does leave that stack, but it doesn't say which exception it was, so no program with such a hook could pass after a refused connection.

**Why it seemed that it couldn't fail.** With `raise ConnectionError` in place of the assertion, the program makes the same calls with the same bytes, and that exit is what the policy is for. Only the interpreter's heap differs, which we don't read.
A kept task makes no call at all for its exception, of whatever kind, and may yet be awaited by code that expects it. Linux shows nothing either: only a check of the work that the task has left undone can fail.

**Fix.** [The contract](../contract.md). A restart policy excuses nothing, so the exit fails the run whatever the program said. The kept task still passes, since nothing leaves its process. That is now a stated limit, with `tests/limits/kept-task-passes`.

**Test.** `ends::a_defect_that_is_unsaid_encrypted_or_quoted_fails_for_its_exit`.

**Found by:** not recorded.
