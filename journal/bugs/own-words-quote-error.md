# A panic passed if its message quoted an error of the system

**How it showed.** Under a `restart` policy, `panic("a confirmed write was lost; last error: connection refused")` passes. So does Rust's `assert!` with such a message, which replaces the words `assertion failed`.

**Cause.** Such a phrase marks a panic that only passes on an error.

**Tried.** [Messages that say what they are](defect-quotes-error.md) are now exempt. For the rest, `panic(fmt.Errorf("loading the users: %w", err))` has the same form, and is what the policy is for. `must_not_print` finds them.

**Built, and undone.** The kernel kept, for each process, the peers that had not answered its latest call, and whether a peer or a command might have told it of a refusal. A panic that quoted a refusal when neither held could not be decided, unless it was the bare error.
That caught the script, and a server that was refused, got through, and then panicked for a lost write. A client that panics at its first error passed in 20 of 20 runs with a server that was killed for half a second.
But a correct one with four goroutines, which keeps its first error, waits for the others and then panics with it, was blamed in 16 of 20. The others had got through meanwhile, so it makes the calls of the faulty server.
Asking only whether the process was ever refused spares that client, but catches nothing real: a "last error" has happened.

The kind of panic doesn't help either. Go prints a string and an error alike, and Rust an `assert!` and a `panic!`. A control without the fault has no error to quote, so both programs' panics are gone from it.

**Fix.** [The contract](../contract.md). A restart policy excuses nothing, and every panic is a report, whatever it quotes.

**Test.** `ends::a_defect_that_is_unsaid_encrypted_or_quoted_fails_for_its_exit`.

**Found by** an independent tester, in [the checks of the promises](../promise-checks.md).
