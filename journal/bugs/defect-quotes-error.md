# A defect passed if its message quoted an error of the system

**How it showed.** Under a `restart` policy, these passed: Node.js's `TypeError: Cannot create property 'code' on string 'connection timed out'`, Rust's `unreachable!("{error:?}")` and `todo!`, and Go's `panic("invariant: ...")` with the last error in it.

**Cause.** Only assertions were exempt from the phrases that mark a passed-on error, and [there are now more of those](lost-server-called-defect.md).

**Fix.** These are exempt too, and so is a panic of Go's that begins with the word `assert`, `assertion` or `bug`. At first `panic: asserting leadership: … connection refused` was blamed too,
and an `IndexError` or V8's `… is not a function` still passed with such a phrase in it. Asking for a whole word then let `assertEqual` and `AssertionError` pass, so such names count again.

**Test.** `defects::tests::a_crash_is_never_excused_and_a_broken_invariant_only_by_the_disk`.

**Cost.** None. [A panic in a program's own words](own-words-quote-error.md) still passes.

**Found by** an independent tester, in [the checks of the promises](../promise-checks.md).
