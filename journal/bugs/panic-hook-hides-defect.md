# A report of a defect passed if it went to another descriptor than stderr

**How it showed.** Under a `restart` policy, a Rust server whose panic hook wrote to a file failed an assertion, and the run passed. So did a thread's panic with any hook, even one that
wrote to stderr; a sanitizer's report with `log_path`; a panic in a handler of Go's `net/http` after `log.SetOutput`; a task's assertion in `asyncio` with
`logging` on stdout or in a file; and a defect that Go, Python or Node.js logged to a file before it exited.

**Cause.** Other descriptors were followed only [in Python](redirected-report-passes.md) and in Java, which their files' names showed.

**Fix.** Every `write` of text is searched, and a report counts if the writer has made it (`kernel/src/process/authors.rs`). Its program must have the `Location` that a panic of Rust's names, or the files
in a stack of Go's; it must have opened the scripts in a stack of Python's or Node.js's; a sanitizer must make the call itself; or the write is a [bare headline](javas-redirected-report-passes.md). So a program that copies another's report is not blamed.
[One that copies a report of its very own program](own-report-copied-blamed.md) needs a control. [A handler in Java](handler-logs-elsewhere.md) is heard too.

**Tests.** `endings::a_panic_is_found_wherever_its_hook_writes`, `a_sanitizers_report_is_found_wherever_its_log_path_leads`, `gos_races_and_panics_are_found_wherever_it_logs` and `a_scripts_defect_is_found_wherever_it_logs_its_stack`.

**Cost.** 32 bytes of each `write` are read once more, and its last 32 KiB if those are text: a pipe of 500 MB of text took 2.1 s of processor time, not 0.6 s. The program's file is searched once for each place that a report names, which takes 0.1 s for 100 MB. For a panic of Rust's that is only done if the program is in Rust: Node.js took 30 s to copy 300 of them (`endings::only_a_program_in_rust_is_searched_for_the_places_of_panics`).
A stack that is logged to a file is in the trace, as the new `Event::LoggedStack`. A server that logs a handled `KeyError` there and later exits needs `harmless_reports`, as it did with stdout.

**Found by:** not recorded.
