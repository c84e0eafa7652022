# Go's stack hid the fatal line before it

**How it showed.** A server that logs why it dies and prints its stack was said to have said `created by main.main`, in its signature and in its entry of `allow`.

**Cause.** Go's frames aren't indented, and passed for prose.

**Fix.** They count as a stack here too, and the entry has the fingerprint of the evidence. See [evidence](../title-and-evidence.md).

**Test.** `panics_of_go` in `different_bugs.rs`.

**Found by** an independent test with real servers.
