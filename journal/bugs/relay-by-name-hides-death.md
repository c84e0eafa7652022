# Open: a relay that opens its input by name hides a sign's author

**How it shows.** A server may die unnoticed if its script drops its status and its printed sign of ready is relayed by `cat FIFO &` or `tail -F log &`.

**Found by:** an independent test of the last fixes.

**Cause.** A relay's sign is traced to its author only through the relay's standard input. The case of `tail -F` was seen once, and has no script.

**What was tried.** No code. `cat < FIFO` avoids it, and so does `ready: { port }`.

**Script.** `tests/known_bugs/verdicts/relay-by-name-hides-death`.
