# A repeated store that overwrote itself ended where real time said

**How it showed.** A `rep stosb` in [generated code](disguised-instruction.md) that wrote over its own bytes ran to its end, but with `--disturb` often stopped after one byte. It also stopped at the next page if code had run there since the cache was last flushed.

**Cause.** The instruction was decoded again after each of the watchdog's steps, and after each fault on a page that the translator watches.

**Fix.** The watchdog steps no repeated store that may reach its own bytes. After such a fault the translation goes on where it was.

**Test.** The two tests in `processor.rs` whose names begin with `a_repeated_store_that_overwrites_itself`.

**Cost.** A spin with such a store can't be parked.
