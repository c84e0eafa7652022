# References to one large fact multiplied a reader's memory

**How it showed.** Each reference of 70 bytes took `results` 4 MB more.

**Cause.** A follower decoded all of a page's large facts at once, with repeats.

**Fix.** It drops a page's repeated references, and fetches one large fact at a time.

**Test.** `large_facts_come_one_at_a_time_and_once_however_many_refer_to_them` in `crates/ledger/src/tests/follower.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fleet's roles.
