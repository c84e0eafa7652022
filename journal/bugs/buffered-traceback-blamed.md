# Open: a handled traceback is blamed if stderr is buffered

**How it shows.** Under a `restart` policy, Python 3.8 prints a handled `TypeError`, goes on, and later calls `sys.exit("the peer is away")`. The run fails for the `TypeError`.

**Cause.** [The stack at the traceback's write](handled-traceback-blamed.md) shows whether it was handled. Python 3.8 buffers a stderr that is no terminal, so the write comes only at the exit.

**What was tried.** No fix has been built. The write shows neither where nor when the traceback was printed, so the best answer is undecided, as it is with `PYTHONUNBUFFERED`.

**Script.** `tests/known_bugs/verdicts/buffered-traceback-blamed`.
