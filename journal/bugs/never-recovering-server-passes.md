# A server that never came back passed a whole hunt

**How it showed.** A server waited for ever on its stale lock after any power cut. In a scenario of a minute, all 40 runs of a hunt passed.

**Cause.** A recovery that was under way at the end passed if it was younger than `recovery_time`, which by default is over a minute. A `shutdown_time` or a `stop_after` cut it off in the same way.

**Fix.** A control goes on until that time is over, with no early end and no further shutdown (`runner/src/recoveries.rs`). A server that is not ready by then fails, with the signature that a longer run gives. [The design](../unjudged.md) has the options.

**Test.** The first three defects of `planted.rs`. Five cases in `lifecycle.rs` expected a server that hangs for good to pass, since it had not had its time. They now expect it to fail, and each has a slow twin that must pass.

**Cost.** A run that ends amid a recovery is made once more, and a minute or so longer. Chaos leaves the last fifth of a run calm, so few of its runs do.

**Found by** an independent review of what the journal admits.
