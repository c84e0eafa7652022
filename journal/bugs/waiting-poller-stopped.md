# A poller that only waited stopped the run, once its host was counted

**How it showed.** A Python daemon derived a key at its start, and then polled with `asyncio.sleep(0)`. The run stopped with `EndlessComputation`. Without the key it passed.

**Cause.** On a counted host all of a thread's work went towards `cpu_budget`, even in rounds that would never have had the host counted.

**Fix.** Each call takes 400,000 units off. That is about what a native poller, at 25 µs a call, may do in a round and stay below the limit.

**Cost.** The host stays counted, so that poller still takes some 2 s of CPU time for a simulated second, against 0.08 natively.

**Test.** `a_poller_only_waits_on_a_counted_host_too` in `automatic.rs`.

**Found by:** an independent test of `execution: auto`.
