# A server was blamed for bad input that it had logged just before it failed for a peer

**How it showed.** A server in Python logged a request's `KeyError`, which it had caught by name. Within half a second it died of a `ConnectionRefusedError`, or left because its primary had gone. The run could not be decided.
Nor could that of a worker that sent a job's stack, and left when it had waited 5 s for a heartbeat.

**Cause.** [Few calls showed that a process had served on](collected-report-passes.md): not a reply, not a request, not a name or a local socket that is missing, and no wait on a futex.

**Fix.** A logged exception is dropped once the process replies, accepts, connects, receives or has waited in a poll. A message is dropped, too, after any failed `connect`, or a wait on a futex that times out after more than 1.5 s.
Neither counts if Python dies of an uncaught exception, which shows why.

**Tests.** `endings::a_server_that_logs_bad_input_may_fail_at_once_for_a_peer` and `a_worker_that_sends_the_stack_of_a_job_and_serves_on_is_not_blamed`.

**Cost.** A handler that does one of these things on its way out [passes](packed-report-passes.md). A worker that sends a job's stack, and within 10 s leaves because it is told to, [still looks like one that waits for a collector's answer](handled-traceback-blamed.md).

**Found by:** not recorded.
