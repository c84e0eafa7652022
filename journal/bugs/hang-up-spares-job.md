# A job outlived the terminal that had hung up

**How it showed.** When a terminal's master was closed, the session's leader died of `SIGHUP`, but its foreground job ran on. Besides, a
process that was forked before its leader took a terminal could open `/dev/tty`.

**Cause.** The hang-up forgot the foreground, and a terminal belonged to the whole session.

**Fix.** The leader remembers that group, which gets `SIGHUP` and `SIGCONT` when it ends. Earlier members don't get the terminal.

**Test.** `job_of_a_hung_up_leader` and `forked_too_early` in `tests/guests/file_terminal.c`.

**Cost.** Nothing.

**Found by:** not recorded.
