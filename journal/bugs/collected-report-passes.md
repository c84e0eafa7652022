# A defect passed under a restart policy if it was only sent to a collector, or written through a ring

**How it showed.** A server logged the stack of its failed assertion with Python's `DatagramHandler`, and exited with 1. It was restarted, and the run passed.

**Cause.** Of what `sendto` and `sendmsg` send, [only messages for syslog](sent-report-passes.md) were searched, since a correct worker sends its coordinator the stack of a failed job with the same calls. Nothing was that went through `io_uring` or AIO.

**Fix.** The two differ in what follows (`kernel/src/process/parting.rs`). A process's last eight messages are kept until it serves on: it sends again after a wait, it waits in vain, it loses or calls a peer, or 10 s pass.
If it fails before that, their runs of text are searched for a stack of its own, and the run could not be decided. A message for journald is a line of a log, as one for syslog is. The rings' writes and sends take the same path as the plain calls.
[Some reports still pass](packed-report-passes.md).

**Tests.** `endings::a_stack_is_found_on_its_way_to_a_collector_or_through_a_ring` and `a_worker_that_sends_the_stack_of_a_job_and_serves_on_is_not_blamed`.

**Cost.** Up to 32 KiB of each message on a socket that was not accepted are copied once more. The trace has the new `Event::PartingWords`. A worker that sends a job's `TypeError` and at once fails for a reason of its own needs `harmless_reports`,
so three cases of `a_stack_is_found_at_an_offset_and_in_syslog_and_in_a_last_call_but_not_in_a_reply` are now undecided. A stack that is sent as text with `write`, as by Go and Node.js, counts [however late the exit](handled-traceback-blamed.md), as before.

**Found by:** not recorded.
