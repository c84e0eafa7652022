# Open: a defect passes under a restart policy if it is only logged in a way that is not searched

It breaks P110.

**How it shows.** A server stores the stack of its failed assertion in a mapped log, and exits with 1. It is restarted, and the run passes. So does one that writes the stack with more than 32 KiB after it
in the same call, or that sends it to syslog with `#012` for each newline.

**Cause.** [Reports are searched for](panic-hook-hides-defect.md) in the last 32 KiB of a call's text, as lines. A store into a mapping is no call.

**Tried.** No fix was built: it was found late. A failing process's dirty shared pages could be searched at its exit, but they don't say who wrote them, or when.

**Script.** `tests/known_bugs/verdicts/unheard-log-passes`.
