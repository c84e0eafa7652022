# The zombie of a `cat` failed a healthy server

**How it showed.** `exec server <(cat conf.d/*.conf 2>/dev/null)` failed the run if there was no such file.

**Cause.** [Only a few programs' status 1](piped-zombie-passes.md) counted as an answer.

**Fix.** So does that of `cat`, `cut`, `find`, `head` and `tail`. To excuse every child that writes to its parent would pass a producer that has failed.

**Test.** `a_file_that_a_server_can_do_without_is_no_failure` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fixes to services' life cycle.
