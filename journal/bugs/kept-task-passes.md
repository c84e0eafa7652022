# A failed task that is kept passes

**How it showed.** A server kept an `asyncio` task that had failed, and never awaited it.

**Cause.** Python reports such a task only when it is freed.

**No fix.** A `SIGINT` at the end was tried, and has Python print the report; `SIGTERM` doesn't. But a correct server that would have awaited its task a moment later prints the same, and so does many a shutdown that nobody asked to test. A scenario can choose that with `shutdown_time` and `shutdown_signal`.

**Test.** The script in `tests/limits`.

**Cost.** None.

**Found by:** not recorded.
