# A client that lost its server was taken to have a defect

**How it showed.** A shell loop ran a Go client until it succeeded, and chaos killed the server. In 11 of 30 seeds the run could not be decided, for `panic: Get "http://server:8080/": EOF`.
So it was with a failed look-up in Go, and with Node.js's `TypeError: terminated`. Before [descendants' reports counted](../../docs/verdicts.md#allow), all those runs passed.

**Cause.** A panic that only passes on an error of the system is no defect, but the list of such errors lacked several of the commonest.

**Fix.** We broke connections and look-ups under the HTTP clients of Go, Node.js and Rust's reqwest, and added what they printed, with Go's words for an idle connection, a handshake and a connection that time out or end.
A malformed answer still counts as a defect, as does `reading the journal: EOF`.

**Test.** `defects::tests::a_crash_is_never_excused_and_a_broken_invariant_only_by_the_disk`.

**Cost.** A program that should have survived such an error is excused, as it is for a refused connection. Other libraries have other words, and need `harmless_reports`.

**Found by** an independent tester, in [the checks of the promises](../promise-checks.md).
