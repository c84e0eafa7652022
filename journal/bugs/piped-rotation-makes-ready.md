# Old lines that came through a pipe made a hung server ready

**How it showed.** A start script ran `cat old | tee log`, or trimmed its log with `tail`, and then hung. The run passed.

**Cause.** [A copy](rotation-makes-ready.md) was known only if one process read a file and wrote exactly that.

**Fix.** Pipes carry the mark of old bytes as files do. A write of several lines that its process has just read, in that order, is a copy too. What a service prints from its own old log is still output, but no sign of readiness. That is only a guess, which [a masked run](picked-line-makes-ready.md) now checks.

**Test.** `logs::an_old_line_makes_no_server_ready_and_the_same_line_anew_does`, `logs::a_copy_of_a_log_is_not_written_again`.

**Cost.** On a host with `logs`, what goes through a pipe is copied once more, and a process that reads a log has up to 2 MiB of it remembered.

**Found by:** not recorded.
