# A defect passed under a restart policy if it was only reported to syslog, or with `pwrite`

**How it showed.** A server logged the stack of its failed assertion with Python's `SysLogHandler`, and exited with 1. It was restarted, and the run passed.

**Cause.** Only `write` and `writev` were [searched for reports](panic-hook-hides-defect.md).

**Fix.** So are `pwrite`, `pwritev` and `pwritev2`. A message of `sendto`, `sendmsg` or `sendmmsg` is searched if it begins with syslog's priority, such as `<11>`, whatever its address. No other message is, since
correct clients and servers pass on stacks in their calls and replies. [Other collectors came later](collected-report-passes.md).

**Test.** `endings::a_stack_is_found_at_an_offset_and_in_syslog_and_in_a_last_call_but_not_in_a_reply`.

**Cost.** The first 32 bytes of each such write are read once more, and the first 11 of each message. A stack that is logged in these ways enters the trace, which changes that run's digest. What goes for a report in a file goes for
these too: [a handled one](handled-traceback-blamed.md) or [a copy](packed-copy-blamed.md) may need `harmless_reports`.

**Found by:** not recorded.
