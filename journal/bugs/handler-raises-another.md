# Open: a Python handler's own exception hides the one that it printed

**How it shows.** Under a `restart` policy a handler prints a `TypeError`, and raises `RuntimeError("fatal")`. The run passes.

**Cause.** The last exception is the program's reason.

**What is left to try.** The traceback shows the chain. But a chain is also how a program turns a `KeyError` into a proper error, so at best a link that was printed before could make the run undecided. No fix has been built.

**Script.** `tests/known_bugs/verdicts/handler-raises-another`.
