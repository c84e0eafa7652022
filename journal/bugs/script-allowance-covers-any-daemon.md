# A script's allowance covered any daemon

**How it showed.** An `allow` entry for a script's exit with 1 excused an unrelated daemon's too.

**Cause.** [An equal status](passed-on-status-judged-twice.md) was enough.

**Fix.** The entry covers only a server that was judged while its parent lived, and so could pass the status on.

**Test.** `entry_points::a_scripts_allowance_covers_no_other_daemon`.

**Cost.** None.

**Found by:** an independent test of verdicts.
