# etcd was blamed for giving up on a full disk

**How it showed.** Without an entry in `allow`, the keepers' own chaos failed 6 of 24 seeds, with `panic: failed to create WAL` or `panic: failed to open database`.

**Cause.** Its logger prints the message with the error, and then panics with the message alone. A report had to name the error itself. And etcd is a keeper's child, whose last words weren't recorded.

**Fix.** A Go program's own panic is excused if the process gives up, and its last words have that very message in one line with the error. They are recorded for a child that gives up with Go's status 2.

**Test.** `a_logger_may_panic_with_a_message_that_it_has_logged_with_the_error` in `evidence.rs`.

**Cost.** The trace of such a child has up to a second of its service's text.

**Found by:** a review of weakened tests.

The keeper's quotation of that panic was [another bug](etcd-panic-blamed.md).
