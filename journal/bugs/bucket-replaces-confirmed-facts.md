# A bucket could replace confirmed facts unnoticed

**Found by:** a review of the promises.

**How it showed.** On a server whose put-if-absent isn't atomic, a slow writer replaced an object of the journal. The sweep that had written it reported those results all the same.

**Cause.** A writer compared only the journal's last object.

**Fix.** A sweep or hunt reads all its own objects back before its verdict, and names the flaw. A probe at the start was not restored, since it meets such a race only by luck. A replacement after the command's end is left to its receipts.

**Test.** `a_server_that_lets_a_slow_writer_replace_confirmed_facts_is_refused` in `crates/store/src/store/bucket/tests.rs`.

**Cost.** One more read for each commit, 64 at a time.
