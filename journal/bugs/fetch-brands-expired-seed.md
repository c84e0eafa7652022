# A reader's `fetch` made an expired seed nondeterministic

**Found by:** an independent test of corner cases.

**How it showed.** An expired seed was fetched on a machine that lacked a library of the checker. The store then called it nondeterministic for good.

**Cause.** `Runner::remake` recorded any other outcome, though the digest was the same.

**Fix.** Only another digest is recorded. Another verdict on the same digest ends that `fetch` with 4 and the checker's words.

**Test.** `a_readers_checker_leaves_an_expired_seed_as_it_was` in `tests/tests/machines_trouble.rs`.

**Cost.** None. A seed that was marked before stays so.
