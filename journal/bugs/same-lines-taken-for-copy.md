# A server that began a new log with the same lines was never ready again

**How it showed.** It read its old log, emptied it, and wrote `starting` and `up` in one call. That was [taken for a copy](piped-rotation-makes-ready.md), and the server was blamed.

**Cause.** Those are the very calls of `echo "$(tail log)" > log`.

**Fix.** A write with the sign of readiness is no copy if the same program has made that very write, to the same path, without copying. [The masked run](picked-line-makes-ready.md) catches the copier that
this lets through, and keeps a server from being blamed where the guess is still wrong.

**Test.** `logs::a_server_that_reads_its_old_log_may_begin_a_new_one_with_the_same_lines`.

**Cost.** That of the masked run.

**Found by:** not recorded.
