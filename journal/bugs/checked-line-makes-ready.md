# An old line that a server both checked for and packed away made it ready

**How it showed.** A first start exited unless `grep` found its line of readiness in its log, and then compressed that log. The second start unpacked it into the log and hung, and the run passed.
So did one program that did both, and `if grep -q up log; then echo "$(cat log)" > log; else ...`.

**Cause.** [The masked run](packed-line-makes-ready.md) hid the line from the check too. So it took another course, in which the second start was a fresh one, and its readiness was believed.

**Fix.** The kernel follows who may have *kept* the line: its readers, and whatever they write or start, through files, links, attributes, pipes, sockets, queues and arguments (`kernel/src/filesystem/log_keepers.rs`).
A masked run vouches for a keeper's sign only if it took the same course: the same starts, with the same ends, and signs from keepers in the same ones. Otherwise there is one more
run, in which nothing is masked and no keeper's line counts. If the service is not ready in time there, its readiness could not be decided.

Two holes in the masks were closed with it: a pattern such as `.` matched the masked line too, and a mapping that was made before the line was written showed it unmasked.

**Not chosen.** A masked run for each reading program. It takes more runs, and misses one program that both checks and keeps.

[What is left](disguised-line-makes-ready.md) has its own entry.

**Test.** `logs::an_old_line_is_followed_wherever_it_is_kept`, and the four that follow it.

**Cost.** One more record for a keeper's sign, and one more simulation if the masked run strays. A script that gets its old line from `grep`, and then prints the sign itself, is undecided: it makes the calls of one that repeats it.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
