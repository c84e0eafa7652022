# A key undid `tcflow`, and `TIOCNOTTY` left a job stopped

**How it showed.** Against Linux: `^Q` started output that `TCOOFF` had suspended, `TCOON` undid a `^S`, and `TCIOFF` sent nothing after a `^S`.
A leader's `TIOCNOTTY` sent the foreground `SIGHUP` with no `SIGCONT`.

**Cause.** Both kinds of stop shared a flag, and `TIOCNOTTY` was treated as the leader's exit.

**Fix.** Each stop has its flag, and `TIOCNOTTY` sends both signals.

**Test.** `suspended_output` and `leader_gives_up` in `tests/guests/file_terminal.c`.

**Cost.** Nothing. Echo that was held still comes out at `TCOON`, where Linux waits for the next write.
