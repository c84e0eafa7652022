# Open: a defect that a program keeps to itself passes under a restart policy

**How it showed.** `try: serve()` with `except Exception: sys.exit("fatal error")` hides a failed assertion, and so does a `sys.excepthook` that prints no traceback. The process is restarted, and the run passes.

**Tried.** [Reports are now followed to any descriptor](redirected-report-passes.md), and the stack shows an uncaught exception where stderr is closed. Here there is neither a report nor such a stack.

**Why it can't fail.** With `raise ConnectionError` in place of the assertion, the program makes the same calls with the same bytes, and that exit is what the policy is for.
`tests/known_bugs/verdicts/unreported-defect-passes` shows it.
