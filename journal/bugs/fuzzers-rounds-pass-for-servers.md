# A fuzzer's rounds passed for servers

**How it showed.** Two tests of `leaks.rs` failed: a round that had called `listen`, and then died of a signal that it had brought on itself, left the run undecided.

**Found by** an independent test of files and processors.

**Cause.** [Any descendant that has listened may be the server](../../docs/verdicts.md#descendants), unless `ready` names a port. That rule and the fuzzers' shorter list of allowed signals were made at the same time, and each passed alone.

**Fix.** The product is right, so the scenarios now say who the server is. The fuzzer listens on the port of `ready`, and closes it before the first round. Seeds, numbers of calls and `allow` are as they were.

**Test.** `leaks.rs`: `random_calls_break_nothing_and_come_out_the_same` and `spoilt_calls_amid_real_work_break_nothing_and_come_out_the_same`.

**Cost.** None in the product.
