# An old line that was kept in a name, a time or the environment made a server ready

**How it showed.** A first start checked its log for its line of readiness, and kept it backwards in a file's name, or as a file's time or size. The second printed it from there and hung, and the run passed.
So it did if the line reached a command that had run before without it, through the environment, or as an argument with a digit, or if it came back through a terminal.

**Cause.** [Keepers](checked-line-makes-ready.md) were not followed through names, terminals or a file's status. And the hash that showed a command to be the same as a harmless one left out its environment, and every word with a digit.

**Fix.** Whoever lists a directory in which a keeper has given a name is a keeper. So is whoever asks for the status of a file that a keeper has given times, a mode, an owner or a size of 64 KiB or more. A terminal counts as a socket does. A command is hashed whole.

**Tried first.** With every name counting, two of eight correct programs became undecided: each read its line, and then left a file such as `pid` where the server lists. So a name doesn't count if the scenario's own files or arguments spell it out, unless it is the sign.
With every write counting for a file's status, so did a script that tests `[ -e pid ]`. To choose among such names, or a small size, is little more than to choose an exit status, which is [the open case](disguised-line-makes-ready.md).

**Test.** `logs::an_old_line_is_followed_wherever_it_is_kept`, `logs::a_command_that_has_differed_only_in_numbers_may_have_the_line`.

**Cost.** A run is undecided if a process waits until it has read the line, and then makes up a name in a directory that the server lists before it is ready again. A port or a probe settles that.

**Found by:** not recorded.
