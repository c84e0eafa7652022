# A `grep` that matched nothing failed a correct client

**How it showed.** `comm <(grep …) <(…) | wc -l` failed the run with `the daemon grep: exited with 1`.

**Cause.** Such a filter was excused only if it stayed a zombie, and not if its parent exited.

**Fix.** It is decided once, at the filter's own exit, that it has not failed. A subshell's pipe must then lead to its parent, or have no reader, so that a failed worker behind a `tee` isn't excused.

**Test.** `excuses::a_filter_may_find_nothing_whenever_its_reader_ends`.

**Cost.** None.

**Found by:** an independent test of verdicts.
