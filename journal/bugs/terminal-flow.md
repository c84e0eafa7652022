# A key undid `tcflow`, and `TIOCNOTTY` left a job stopped

**How it showed.** Against Linux: `^Q` started output that `TCOOFF` had suspended, `TCOON` undid a `^S`, and `TCIOFF` sent nothing after a `^S`.
A leader's `TIOCNOTTY` sent the foreground `SIGHUP` with no `SIGCONT`.

**Cause.** Both kinds of stop shared a flag, and `TIOCNOTTY` was treated as the leader's exit.

**Fix.** Each stop has its flag, and `TIOCNOTTY` sends both signals.

Then 150 random series of eight such requests were compared with Linux 7.3, and 44 differed, all in packet mode: a stop or a start was reported
though nothing had changed, and the start by the end of `IXON` was not. Now each change of the flow is reported, and nothing else but a flow key's.

**Test.** `suspended_output`, `flow_in_packets` and `leader_gives_up` in `tests/guests/file_terminal.c`.

**Cost.** Nothing. Echo that was held still comes out at `TCOON`, where Linux waits for the next write.

**Found by:** not recorded.
