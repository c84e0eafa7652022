# A client was blamed for a stranger's traceback that its exception quoted on stderr

**How it showed.** A client's `ConnectionError` had another script's failed assertion in its message. If that went to stderr, to stdout or to a listed log, the run failed for a script that the client never ran.

**Cause.** [Strangers' tracebacks were left out](strangers-traceback-hides-own.md) only of unlisted files. The verdict reads the other streams from the trace.

**Fix.** The kernel records a stranger's traceback that begins within two lines of an own exception, and in the same write, as `Event::Quoted`. The verdict leaves that text out of the process's output.

**A first attempt** also left out the traceback of a program's own worker, whose sources only the worker had opened, so that defect passed. An independent tester found that. A quote now counts as before if any of its frames, outside Python's library, is in a file that the host has read.

**Not chosen.** Leaving out every stranger's traceback there. A program whose source we fail to recognise would then pass.

**Tests.** `endings::a_strangers_traceback_that_an_exception_quotes_is_no_defect_on_any_stream` and `a_traceback_of_its_own_worker_that_an_exception_quotes_is_no_strangers`.

**Cost.** The trace has a new event. [A quote that is further from its exception is still blamed](packed-copy-blamed.md).

**Found by** an independent tester of earlier fixes.
