# A terminal echoed what an interrupt had discarded

**How it showed.** Random series differed from Linux (K81): `^C` kept the echo of its own write, `^D` left no NUL after a change to raw
mode, quoting outlasted a flush, and `^W` needed `ECHOE` and knew no Latin-1.

**Cause.** The line discipline had left those out.

**Fix.** Each follows `n_tty`. Echo waits while output is stopped.

**Test.** `rare_modes` and `stopped_output` in `tests/guests/file_terminal.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K81).
