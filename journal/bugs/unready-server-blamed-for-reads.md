# A server with no `ready` is blamed for refusing to start

**How it showed.** Its reads failed at a start, it exited in its own words, and the run failed.

**Cause.** [That is excused](disk-errors-blame-servers.md) only before a sign of readiness, which shows that it has served nobody.

**No fix yet.** To take the first `listen` for the sign would excuse each client and worker that finds a wrong answer after a failed read, since those never listen. A first second would excuse a quick server that has already answered. It needs a record of whether the start has sent anything.

**Test.** The script in `tests/known_bugs`.

**Cost.** None.

**Found by:** the author of that earlier fix.
