# Open: a defect passes under a restart policy if it is only sent to a collector other than syslog

**How it showed.** A server logs the stack of its failed assertion with Python's `DatagramHandler`, and exits with 1. It is restarted, and the run passes.

**Cause.** Of what `sendto` and `sendmsg` send, [only messages for syslog](sent-report-passes.md) are searched for reports. Nothing is that goes through `io_uring` or AIO.

**Why it is open.** A correct worker that tells its coordinator of a failed job sends the same stack with the same calls, and would be blamed. Many collectors' formats are also binary, packed or encrypted. We have built no fix for
journald, which its address would tell apart, or for the rings. `tests/known_bugs/verdicts/collected-report-passes` shows it.
