# `stop_after` cut off a client's last lines

**How it showed.** A stalled `tee` still had them, so pattern checks were wrong in 6 of 100 chaotic seeds.

**Cause.** A service was done as soon as its first process had ended.

**Fix.** It is done once the rest of its family is blocked, or has had a second to run.

**Test.** `an_early_end_waits_for_the_last_lines_but_not_for_daemons` in `tests/tests/starts.rs`.

**Cost.** A run whose client leaves a busy daemon is up to a simulated second longer.

**Found by:** an independent test of verdicts.
