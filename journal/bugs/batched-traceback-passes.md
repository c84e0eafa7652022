# Open: another script's traceback hides a program's own behind a prefix

**How it shows.** One write to an unlisted log has a stranger's traceback and that of the program's own failed assertion, each behind `ERROR ` or in a line of JSON. The program exits with 1, is restarted, and the run passes.

**What was built.** [A write is cut before each traceback that begins a line](strangers-traceback-hides-own.md). These don't.

**What is left to try.** To cut inside lines too would also part an error from a traceback that it quotes, and so [blame more correct programs](quoted-traceback-blamed.md). That must be fixed first.

**Script.** `tests/known_bugs/verdicts/batched-traceback-passes`.
