# A handled exception was blamed for a later exit

**How it showed.** Under a `restart` policy, a Python program printed a `TypeError` that it had handled, slept, and called `sys.exit("the peer is away")`. The run failed for "a defect".

**Cause.** An uncaught exception has the same bytes, and may be followed by the same calls if exit handlers wait and print.

**Fix.** The stack tells them apart (`kernel/src/process/last_words.rs`). A traceback that is written from within `PyEval_EvalCode` was handled. If that thread then blocks, the traceback is no longer a sure reason.
[A message for `sys.exit`](any-text-excuses-traceback.md) replaces it. With none, the run could not be decided, since a slow cleanup looks the same. Where the stack shows nothing, as in another thread, the traceback counts as before.

**Test.** `endings::an_exception_that_was_handled_is_not_blamed_for_a_later_exit`.

**Cost.** Each write to descriptor 2 is read once more, and each traceback unwinds a stack. The trace has a new event.
