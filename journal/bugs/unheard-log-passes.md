# A defect passed under a restart policy if it was only logged in a way that was not searched

**How it showed.** A server stored the stack of its failed assertion in a mapped log, and exited with 1. It was restarted, and the run passed. So did one that wrote the stack with more than 32 KiB after it
in the same call, or that sent it to syslog with `#012` for each newline.

**Cause.** [Reports were searched for](panic-hook-hides-defect.md) in the last 32 KiB of a call's text, as lines. A store into a mapping is no call.

**Fix.** A long write is heard in pieces, which are cut between stacks. `#012` is a newline. When a process exits, the files that it could store into are searched for stacks of its own code
that weren't there when it mapped them (`kernel/src/memory/long_texts.rs`).

**Test.** `endings::a_stack_is_heard_in_a_mapping_in_a_long_write_and_with_escaped_newlines`.

**Cost.** All of a long write of text to a file or a pipe is searched. A file that is mapped for writing is read then and at the exit, but for its holes: up to 64 MiB of text, or 288 KiB of other data.
A mapped log doesn't say who wrote to it, so a sibling's stack counts for a process that then fails. [Those limits were later lifted](mapped-log-unsearched.md).

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
