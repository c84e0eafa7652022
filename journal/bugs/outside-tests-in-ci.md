# CI ran neither liburing's tests nor the corpus's controls (K61)

**How it showed.** Both had been run by hand only, so a regression in io_uring, or a new false blame, would not have failed CI.

**Fix.** CI builds liburing 2.3's tests from Debian's source package, and runs all 145, native and counted. 137 must pass, and the other eight must not,
for [the reasons that are listed](../../tests/suites/liburing.exceptions). It also runs 20 seeds of 16 controls, half with the hand-written faults and half with chaos.

**What is left out.** Four controls have rare bugs of their own, or silences that may be such: libraft's, SQLite's, PySyncObj's and NATS's. Any change to Tidelock deals
the seeds anew, so they would fail a sound commit now and then. And a case of CPython's or Go's that fails natively too is still not counted, since it says nothing of Tidelock.

**Tests.** `tests/tests/suites/liburing.rs`, and `no_control_is_blamed` in `xtask/src/corpus/mod.rs`.

**Cost.** About six core-minutes. CI fetches a source package, and six packages from PyPI.

**Found by** the review that began this round of fixes (K61).
