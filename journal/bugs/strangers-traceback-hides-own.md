# Another script's traceback hid a program's own in the same write

**How it showed.** A Python program wrote an old traceback of another script to its log, and in the same call that of its own failed assertion. It exited with 1, was restarted, and the run passed.

**Cause.** A text was [its writer's own](handler-logs-elsewhere.md) only if that had opened every script in it.

**Fix.** Each traceback is judged alone, [at first](quote-in-chain-passes.md) with those that were chained to it, and those of other scripts are left out.

**A first attempt** cut only at the start of a line, and so missed a traceback behind a prefix or in JSON. It also kept the others, and blamed a client whose `ConnectionError` quoted its peer's failed assertion.

**Test.** `endings::a_new_traceback_is_found_behind_a_strangers_in_the_same_write`.

**Cost.** A write with several tracebacks is searched once more.

**Found by** an attack on the fix before it.
