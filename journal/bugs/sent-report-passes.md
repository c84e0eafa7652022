# Open: a defect passes under a restart policy if it is only reported to syslog

**How it showed.** A server logs the stack of its failed assertion with Python's `SysLogHandler`, and exits with 1. It is restarted, and the run passes.

**Cause.** Only `write` and `writev` are [searched for reports](panic-hook-hides-defect.md), and not `sendto`, `sendmsg`, `pwrite` or a ring.

**Tried.** `writev` was searched only on stderr, and now is on any descriptor (`endings::a_stack_is_found_in_a_vector_of_buffers`), at the cost that `write` has. The other calls are not tried yet. Replicas and databases pass on
text with them, so more programs would be [blamed for a copy](own-report-copied-blamed.md), and a report that is encrypted would still pass. `tests/known_bugs/verdicts/sent-report-passes` shows it.
