# A shrunk scenario failed for ever once its bug was fixed

**How it showed.** Its power cut was aimed at the calls `pwrite64 sendto recvfrom`. The fix put an `fsync` between them, and the regression sweep said that the fault struck in no seed.

**Cause.** Chaos's strikes were written as listed faults, and a listed fault must strike. The original had asked no such thing.

**Fix.** `shrink` writes them with `must_strike: false`. See [the decision](../shrunk-claims.md).

**Test.** `a_strike_at_a_call_that_the_fix_removes_need_not_come_and_shows_no_fix` in `tests/tests/shrunk_claims.rs`.

**Cost.** Such a scenario strikes a fixed program only if the call comes back.

**Found by:** an independent test of the tools.
