# A status command was taken for the server

**How it showed.** A script ran a command that printed the sign of `ready`, and exited with 1 since not all was up yet. The run failed.

**Cause.** The first program to print the sign was [judged as the server](wrapper-drops-status.md).

**Tried before.** To excuse one that ends within a second beside a listener was tried, and undone, since [a dead worker passed](early-death-taken-for-status.md). Limits of 100 ms and of silence on stderr only made that rarer.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). A writer of the line is undecided, and never blamed.

**Test.** `descendants::whoever_writes_the_line_of_ready_is_a_server`.

**Cost.** The right program needs one entry of `allow`.

**Found by:** an independent test of verdicts.
