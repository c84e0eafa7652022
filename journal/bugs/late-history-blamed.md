# A history that reached the output late, and not through `tee` or `cat`, could blame a correct store

**How it showed.** A client wrote its history to an unlisted file, a socket or a terminal, and a relay printed it. Or it went through a pipe to a filter, or to a wrapper that printed it. If the relay was slow, an invocation was stamped after its effect, and the check failed. A late completion could hide a stale read.

**Cause.** [Lines that pass through `tee`, `cat` or `dd`](piped-history-blamed.md) keep their times. That rests on knowing who has read which pipe, since clients print the same lines again and again.
We don't follow files, sockets and terminals in that way, and a line that a filter has made has no original to be found. To take every reader of a pipe for a relay hid lost writes.

**Fix.** Such a line is no longer stamped at all: the check is undecided, and says which process sent the line astray ([reports.md](../reports.md)). A last line with no newline still has the relay's time.

**Test.** `consistency::a_line_that_goes_where_its_time_cannot_be_followed_leaves_the_check_undecided`.

**Cost.** A prompt filter, as in `client | sed -u …`, was judged rightly by luck, and is now undecided too.

**Found by** the author of the fix for pipes.
