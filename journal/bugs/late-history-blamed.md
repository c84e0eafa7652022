# Open: a history that reaches the output late, and not through a pipe, can blame a correct store

**How it shows.** A client writes its history to an unlisted file, a socket or a terminal, and a relay prints it. Or a filter rewrites each line. If the relay is slow, an invocation is stamped after its effect, and the check fails. A late completion can hide a stale read.

**What was built.** [Lines that pass unchanged through pipes](piped-history-blamed.md) keep their times. That rests on knowing who has read which pipe, since clients print the same lines again and again.
We don't follow files, sockets and terminals in that way, and a line that a filter has made has no original to be found. Print to stdout, to a pipe, or to a file in `logs`.

A line that a shell captures with `$(…)` and prints later has the time and the writer of its capture, which can leave the check undecided. So can a filter that rewrites only some lines, since the unfiltered ones then count too. Both came with the fix for pipes. A last line with no newline has the relay's time.

**Script.** `tests/known_bugs/verdicts/late-history-blamed`.

**Found by** the author of the fix for pipes.
