# Open: a panic passes if its own words quote an error of the system

**How it showed.** Under a `restart` policy, `panic("a confirmed write was lost; last error: connection refused")` passes. So does Rust's `assert!` with such a message, which replaces the words `assertion failed`.

**Cause.** Such a phrase marks a panic that only passes on an error.

**Tried.** [Messages that say what they are](defect-quotes-error.md) are now exempt. For the rest, `panic(fmt.Errorf("loading the users: %w", err))` has the same form, and is what the policy is for. `must_not_print` finds them.
`tests/known_bugs/verdicts/own-words-quote-error` shows it.
