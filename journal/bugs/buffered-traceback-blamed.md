# A handled traceback was blamed if stderr was buffered

**How it showed.** Under a `restart` policy, Python 3.8 printed a handled `TypeError`, went on, and later called `sys.exit("the peer is away")`. The run failed for the `TypeError`.
So it did if the traceback went to stdout or to a log, or came from another thread.

**Cause.** A traceback was the reason unless [the stack at its write](handled-traceback-blamed.md) showed that it was handled. Python 3.8 buffers a stderr that is no terminal, so the write comes only at the exit.

**Fix.** It is the reason only if the stack shows that it is. A write that has more than a traceback's first line must come from the interpreter's own report or a hook,
or from the main code with nothing after it. Anything else is undecided, as with no buffer, and [that is the best answer](handled-traceback-blamed.md).

**Test.** `endings::a_traceback_that_has_waited_in_a_buffer_is_not_blamed`.

**Cost.** A fatal exception that is printed only by a thread, to stdout or to a log fails the run as undecided, and no longer as a defect.

**Found by:** not recorded.
