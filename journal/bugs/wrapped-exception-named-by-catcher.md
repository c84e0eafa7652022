# A wrapped error was known by the place that passed it on

**How it showed.** All bugs beneath a `Future.get`, a `raise … from` or a deferred `panic(r)` were one.

**Cause.** Only the first frame of the outermost error was read.

**Fix.** Each cause's message and frames are evidence. In Go, the frames above the last `panic` don't count. See [evidence](../title-and-evidence.md).

**Test.** `exceptions_of_java`, `exceptions_of_python` and `panics_of_go` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
