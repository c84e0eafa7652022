# One old line, picked out by a filter, made a hung server ready

**How it showed.** A start script ran `tail -n 1 old > log` and hung, and the run passed. So did `echo "$(tail -n 1 log)" > log`, a `while read` loop, and a `sed` that changes the line.

**Cause.** [A copy](piped-rotation-makes-ready.md) was known by its calls, and one line alone makes the calls of a server that looks at its old log and then says that it is up.

**Fix.** No rule about calls can tell those two apart, so an experiment does. If a service that is not ready reads an old line that matches its `prints`, the trace says so, and the verdict
asks a *masked run* of the same seed, in which one byte of each such line is masked as it is read (`kernel/src/filesystem/log_signs.rs`, `runner/src/masked.rs`). If the service is
ready in time in only one of the two, its readiness "could not be decided", which fails the run and blames no host. The guess within the run is better too: a single line that
its writer has read is a copy if only other programs have made that service ready. So `tail -n 1` gets the plain verdict.

**Not chosen.** Whether the writer lives on, or has the text in its script, settles nothing for a shell or a server that trims its own log: both live on, and wrote the line the first time.

**Test.** `logs::a_server_that_may_only_repeat_an_old_line_does_not_pass`, `logs::an_old_line_makes_no_server_ready_and_the_same_line_anew_does`, `logs::an_old_line_is_known_in_a_log_that_another_service_writes_too`.

**Cost.** A run in which a starting service reads its old sign, as when it rotates its log with `cp`, is simulated twice, and has one more record for each such start.

**Found by:** not recorded.
