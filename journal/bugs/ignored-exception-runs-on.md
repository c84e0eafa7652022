# A harmless "Exception ignored" got a handled exception blamed

**How it showed.** Python ignored a `BrokenPipeError` in a finalizer. Later the server logged a `KeyError` that it had handled, and ran on. The run could not be decided.

**Cause.** [That report](task-defect-passes.md) comes in many writes, so the thread's next 32 KiB were taken for a part of it.

**Fix.** It has no chain, so it ends with its first exception.

**Test.** `endings::an_ignored_exception_draws_no_handled_one_into_its_report`.

**Cost.** None.

**Found by:** not recorded.
