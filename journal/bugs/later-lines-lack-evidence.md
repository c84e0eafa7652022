# Only the first line of a message was evidence

**How it showed.** An audit raised `invariants broken:`, with a line for each problem. Once a stale cache was known or allowed, a lost write passed too. Rust's panics did the same.

**Cause.** After a traceback only causes were read, and an earlier link of a chain gave one line. With no stack after it, a message ended at its last indented line.

**Fix.** After a traceback a message goes to its last indented line, as any other does, and a link's goes to the next link. The message with which a process ends also has all lines that were written at once with its first.
Nothing in their text tells those from the program's next lines, but the writes do.

**Test.** `later_lines_of_a_message_count` and `panics_of_rust` in `different_bugs.rs`.

**What is left.** If the process goes on, lines after the last indented one still don't count. A host's passage lacks them, or doesn't say where a write ended.

**Found by** an independent test of the verdicts.
