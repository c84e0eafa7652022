# Open: a program is blamed for a traceback that its own error quotes

**How it shows.** A client logs its `ConnectionError`, whose message has a peer's traceback on lines of its own, and exits with 1. The run could not be decided, for the peer's `AssertionError`.

**Cause.** [A write counts if any traceback in it is its writer's own](strangers-traceback-hides-own.md), and all of it is then searched for defects. Before that fix, this program passed.

**What is left to try.** To search only the writer's own tracebacks. That has not been built. `harmless_reports` settles it.

**Script.** `tests/known_bugs/verdicts/quoted-traceback-blamed`.
