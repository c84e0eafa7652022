# Open: a Python handler's own last words hide its exception

**How it shows.** Under a `restart` policy a handler prints a `TypeError`, cleans up for over a second, and calls `sys.exit("fatal")`. The run passes. So does one whose handler raises `RuntimeError("fatal")`.

**What was tried.** Blaming every printed traceback caught the first, and [blamed correct programs](handled-traceback-blamed.md). A message [within a second](any-text-excuses-traceback.md) is undecided.

**What is left to try.** A program that puts up with the exception, works for two seconds and calls `sys.exit("the peer is away")` makes the same calls, and must pass. Only the interpreter's private state shows whether the handler was still running, and not even that if the handler just sets a flag. A chained exception does show in the traceback, but it is also how a program turns a `KeyError` into a proper error.

**Script.** `tests/known_bugs/verdicts/slow-handler-hides-defect`.
