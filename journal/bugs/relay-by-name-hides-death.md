# A relay that opens its input by name hides a sign's author

**How it showed.** A server may die unnoticed if its script drops its status and its printed sign of ready is relayed by `cat FIFO &` or `tail -F log &`.

**Cause.** A relay's sign is traced to its author only through the relay's standard input. The case of `tail -F` was seen once, and has no script.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). Whoever writes the line to an output, a file or a pipe is a server, so no relay is followed.

**Test.** `descendants::whoever_writes_the_line_of_ready_is_a_server`.

**Cost.** A command that only repeats the line, and then fails, is asked about.

**Found by:** an independent test of the last fixes.
