# A call that waited when its thread was ended was missing from the trace

**How it showed.** A `write` had sent 100,000 bytes and waited for room when its process was killed. The trace had the packets, but not the call.

**Cause.** A call was recorded when it returned, or at the end of the run.

**Fix.** It is also recorded as "still waiting" when its process ends, when another thread calls `execve`, and when the power is cut.

**Test.** `tracing::a_call_that_waits_when_its_thread_is_ended_is_in_the_trace_once`.

**Failed first.** Keeping those calls out of the report's list of what waits at the end emptied that list. A second tester found that.

**Cost.** One more record for each such thread, so those runs have other digests. Like calls that wait at the end, they are in the text of `trace syscalls`, and not in its JSON.

**Found by** an independent tester of the core.
