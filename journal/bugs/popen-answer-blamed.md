# A command whose output was all that was wanted is blamed

**How it showed.** A server that once runs `os.popen("git describe 2>/dev/null").read()` fails the run. So can `< <(ls *.conf 2>/dev/null)` before `exec server`, and a helper that answers `terminate()` with 1 and isn't waited for.

**Cause.** A failed child that nobody waits for counts as a lost daemon, unless it is a filter or a subshell.

**Tried before.** To excuse every child whose stdout its parent reads was weighed, and not built: a dead worker that was started with a pipe would pass. Only `tr`, `seq` and `yes` may now [lose their reader](cut-off-tail-blamed.md).

**Fix.** [Ends are judged by facts](../ends-by-facts.md). It makes the same calls as a dead worker on a pipe, so it is undecided, and prints its entry.

**Test.** `descendants::a_failure_that_nobody_collects_is_asked_about_whatever_it_wrote`.

**Cost.** The right program needs one entry of `allow`.

**Found by:** an independent test of verdicts.
