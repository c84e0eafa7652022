# Open: a Python handler's own exception hides the one that it printed

**How it shows.** Under a `restart` policy a handler prints a `TypeError`, and raises `RuntimeError("fatal")`. The run passes.
So it does if the handler's cleanup prints a harmless exception, or if it exits with 3, or if the exception ended only a thread and the main code exits later.

**Cause.** The last exception is the program's reason, and only for a status that Python itself would give.

**What is left to try.** The traceback shows the chain. But a chain is also how a program turns a `KeyError` into a proper error, so at best a link that was printed before could make the run undecided. No fix has been built.

**Script.** `tests/known_bugs/verdicts/handler-raises-another`.
