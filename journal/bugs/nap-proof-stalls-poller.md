# Proving a poller idle cost far more than its polls

**How it showed.** A server with 64 MiB of data and a timer of 1 ms took a minute of CPU time for each simulated second.

**Cause.** All its memory was hashed twice after each tick, to earn a nap of half a millisecond. Only proofs that failed made the next one wait.

**Fix.** Every proof doubles the calls that the next must wait for. Naps take that back, one doubling for each time that they have saved as much as a proof costs: one poll for each KiB. Memory is also hashed by the page, and no longer by the word.
Hashing only the pages that were written would keep the short naps, but needs a fault for each such page.

**Test.** `a_poller_with_much_memory_naps_only_where_that_pays` in `poll_prices.rs`.

**Cost.** Such a server doesn't nap, so it makes ten million calls a simulated second, like any poller that changes memory.

**Found by:** an independent test of the fixes to counting and parking.
