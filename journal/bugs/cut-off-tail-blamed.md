# `tail -f` was blamed when its reader had had enough

**How it showed.** `(tail -f log &) | grep -q up` failed the run, since the daemon `tail` died of `SIGPIPE`.

**Cause.** To lose the reader of its output was excused in a daemon only while its service was ending.

**Fix.** A filter such as `tail` or `cat` may always end so. Any other daemon may not, since that is how a server dies with its logger.

**Test.** `entry_points::a_filter_may_lose_its_reader_and_a_server_may_not`.

**Cost.** None.

**Found by:** an independent test of verdicts.
