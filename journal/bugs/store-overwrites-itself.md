# A repeated store that overwrote itself ended where real time said

**How it showed.** A `rep stosb` in [generated code](disguised-instruction.md) that wrote over its own bytes ran to its end, but with `--disturb` often stopped after one byte. It also stopped at the next page if code had run there since the cache was last flushed.

**Cause.** The instruction was decoded again after each of the watchdog's steps, and after each fault on a page that the translator watches.

**Fix.** The watchdog steps no repeated store that will reach its own bytes. After such a fault the translation goes on where it was.

Our first fix had two faults. It guessed the store's reach, in both directions and at the same offset in any page, so a spin that filled memory near its code, or from code in shared memory, was no longer parked. Now the bytes and their second mappings are worked out exactly. And it forgot a store that runs from shared memory, which is not watched, on into a page that is.

**Test.** The two tests in `processor.rs` whose names begin with `a_repeated_store_that_overwrites_itself`, and `a_cycle_may_have_a_repeated_store_that_spares_its_own_bytes` in `spins.rs`.

**Cost.** A spin with a store over itself can't be parked.

**Found by:** not recorded.
