# A limit: under `execution: native`, a loop of many calls sees its event late

**How it shows.** A thread that yields 2,000 times between looks at a flag sees it 9 ms late. A job that polls between its parts takes 25 µs for each.

**Cause.** That setting says that loops only wait, and has a poll cost up to 25 µs. A look at memory ends no round that we can see.

**What was tried.** [The default has one fixed price](long-loop-is-late.md), and is in time. Three ways to repay a slowed loop [each left exceptions](../fixed-prices.md), so none was built for `native`.

**Script.** `tests/limits/native-loop-is-late`.

**Found by:** an independent review of the stated limits.
