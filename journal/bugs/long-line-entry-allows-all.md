# The entry for a long line stopped before its reason

**How it showed.** In a structured log the first 120 characters are the same for all fatal errors, so one entry permitted all.

**Cause.** Only those were quoted.

**Fix.** The entry's `evidence` covers the whole line, and it quotes as much as a title does. See [evidence](../title-and-evidence.md).

**Test.** `exceptions_of_python` in `different_bugs.rs`.

**Found by** an independent test with real servers.
