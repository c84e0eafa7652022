# Open: a history that reaches the output late, and not through `tee` or `cat`, can blame a correct store

**How it shows.** A client writes its history to an unlisted file, a socket or a terminal, and a relay prints it. Or it goes through a pipe to a filter, or to a wrapper that prints it. If the relay is slow, an invocation is stamped after its effect, and the check fails. A late completion can hide a stale read.

**What was built.** [Lines that pass through `tee`, `cat` or `dd`](piped-history-blamed.md) keep their times. That rests on knowing who has read which pipe, since clients print the same lines again and again.
We don't follow files, sockets and terminals in that way, and a line that a filter has made has no original to be found. To take every reader of a pipe for a relay hid lost writes. Print to stdout, through `tee`, or to a file in `logs`.

A last line with no newline has the relay's time.

**Script.** `tests/known_bugs/verdicts/late-history-blamed`.

**Found by** the author of the fix for pipes.
