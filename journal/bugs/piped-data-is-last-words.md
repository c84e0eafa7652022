# Data in a pipe was taken for last words

**How it showed.** After a full disk, a trap's `$(dirname …)` displaced the server's fatal message, and `cat old.log | wc` excused another failure.

**Cause.** [Every piped stdout](filtered-server-cannot-give-up.md) of the service was heard.

**Fix.** Only a server's is: it is the one that is judged before its filter has printed.

**Test.** `entry_points::data_in_a_scripts_pipe_is_no_last_word`.

**Cost.** None.

**Found by:** an independent test of verdicts.
