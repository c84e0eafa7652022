# A handler's own exception or status hid the defect that it printed

**How it showed.** Under a `restart` policy a Python handler printed a `TypeError`, and raised `RuntimeError("fatal")`. The run passed.
So it did if the handler's cleanup printed a harmless exception, if it exited with 3 or 0, or if the exception ended only a thread. Java's `Caused by`, Node's `cause`,
Go's `recover` and a panic in a thread of Rust's passed alike.

**Cause.** Only the last report counted, and only for a status that the runtime itself would give.

**Fix.** One rule for all runtimes (`runner/src/suspects.rs`): every line that a process has written is searched for a defect. If it has mentioned one that is not plainly
its reason, an end that needs an excuse leaves the run undecided. The host's `harmless_reports` settles that for one report, where `may_crash` would for a whole interpreter.

A link of a Python chain that wasn't printed by itself is harmless if the frames show that the program was ready for it: a lookup that was caught on the spot, or turned into another
exception with `raise`. [The source](finally-hides-lookup.md) tells `except KeyError:` from a `finally:` at the same place.

Two false failures went with it: Java's `IllegalStateException` around a refused connection, and Rust's `join().unwrap()` after a panic that only passed on an error of the system.

**Test.** `endings::a_defect_that_was_printed_is_hidden_by_no_later_exception_or_status`, `endings::a_link_of_a_chain_is_harmless_only_if_the_program_was_ready_for_it`,
`endings::other_runtimes_defects_are_hidden_by_no_handler_or_thread_either`.

**Cost.** [A handled exception](handled-traceback-blamed.md) makes more runs undecided, also when a harmless exception ends the program later. A Java signature has its root cause,
and a Rust one the first thread's panic. A redirected stderr is recorded at an `exec`, and at any end under a policy.

**Found by:** not recorded.
