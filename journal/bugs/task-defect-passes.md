# An assertion that ended only a task or a request passed

**How it showed.** An assertion failed in a task of `asyncio`, or in a handler of `socketserver`. The library printed it, the server ran on, and the run passed. So did C's `assert` if a handler of `SIGABRT` never returned.

**Cause.** Only the reports of [threads, panics and sanitizers](outlived-defect-passes.md) were followed in a process that lives on.

**Fix.** So are these, Python's "Exception ignored" and the "panic serving" of Go's `net/http` (`MARKS` in `kernel/src/process/last_words.rs`). The run could not be decided.

**Test.** `endings::a_defect_that_ends_only_a_task_or_a_request_does_not_pass`.

**Cost.** A server that is meant to outlive such an exception needs `harmless_reports`.

**Found by:** not recorded.
