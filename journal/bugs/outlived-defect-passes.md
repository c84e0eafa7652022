# A defect that ended only a thread passed

**How it showed.** A Python server failed an assertion in its main code, and a thread that was no daemon kept it alive: it was `running`, as expected. An assertion in a thread of Python or Java, a panic in
one of Rust, and the report of a sanitizer that doesn't halt passed in the same way, also if a fault killed the process later.

**Cause.** Reports were only read for a process that had failed.

**Fix.** When a write to stderr begins a runtime's own report, the kernel records it and the next 32 KiB from that thread as `Event::Uncaught`, wherever stderr leads.
If that shows a defect, and the process's end isn't judged by it, the run could not be decided (`endings::add_outlived`). What a program catches and logs in its own words is not such a report.

**Tests.** `endings::a_defect_that_ends_only_a_thread_does_not_pass` and `a_disk_error_excuses_a_threads_assertion_only_if_it_causes_that`.

**Cost.** A server that is meant to outlive panics needs `harmless_reports`. A trace has such reports twice, and its host takes one more pass.

**Found by:** not recorded.
