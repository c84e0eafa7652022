# Open: an old line that a server both checks for and packs away can make it ready

**How it shows.** A first start exits unless `grep` finds its line of readiness in its log, and then compresses that log. The second start unpacks it into the log and hangs, and the run passes.

**Cause.** [The masked run](packed-line-makes-ready.md) hides the line from `grep` too. So its first start fails before it packs anything, and its second is a fresh one, which gets ready.

**What was tried.** That masked run is the attempt, and it catches the same script without the check. Doubting every run whose masked run fails would fail the usual wrapper that waits for its server's line
(`logs::a_wrapper_may_wait_for_its_servers_line_in_the_log`). Not yet built: a masked run for each program that has read the line. That would catch this script, but not one program that does both.

**Script.** `tests/known_bugs/verdicts/checked-line-makes-ready`.
