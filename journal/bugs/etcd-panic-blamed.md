# A keeper was blamed for quoting etcd's excused panic

**How it showed.** Without an entry in `allow`, 1 of 12 seeds of the keepers' own chaos failed with `panic: failed to open database` and `panic: failed to create WAL`.

**Cause.** etcd's panic [was excused](logged-panic-blamed.md). But its keeper then logs why etcd has stopped, and that line was a report of its own.

**Fix.** A report is excused if it is such a panic's whole line, or has that after other words, and comes from another program of the service within 10 s. The scenario's `allow` is gone.

**Test.** `evidence::another_program_may_quote_a_panic_that_is_excused`, and the keepers' scenario.

**Cost.** None. A panic of its own is still heard from the program that has it.

**Found by:** a review of weakened tests.
