# `--no-fast-path` changed the digest of a program with a stray pointer (K32, K51)

**How it showed.** Guests whose calls had been spoilt sometimes replayed differently with that option, so their test had stopped using it.

**Cause.** The option chose trampolines with other bytes, and a guest can read those.

**Fix.** There is one kind of trampoline. With the option, the shim sends a guest that comes from one back to the original instruction, which traps.

**Test.** `a_stray_read_of_the_trampolines_is_the_same_without_the_fast_path` in `processor.rs`. The spoilt guests of `leaks.rs` are replayed with the option again.

**Cost.** One test of a flag in each call.

**Found by** the review that began this round of fixes (K32, K51).
