# A failed child passed because its stdout was a pipe

**How it showed.** A server that exited with a failure, and stayed a zombie to the end, passed if its stdout was piped or closed.

**Cause.** [The fix for `grep`](unwaited-grep-fails-server.md) took every such child for a filter.

**Fix.** Only status 1 is excused, of a subshell or of a program for which it is an answer, such as `grep` or `diff`, and not if it or a descendant has listened or given a sign of readiness.

**Test.** `excuses::a_pipe_excuses_only_the_zombie_of_a_filter_that_has_found_nothing`.

**Cost.** A server that leaves any other failed command as a zombie needs an entry of `allow`.

**Found by:** the author of that earlier fix.
