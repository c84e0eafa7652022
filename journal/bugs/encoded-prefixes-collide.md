# The prefixes `a b` and `a%20b` were one store

**How it showed.** A sweep into one joined the other's, and `results` showed its seeds.

**Cause.** A prefix is [stored as a URL encodes it](prefix-read-as-url.md).

**Fix.** A new store with such a prefix records its spelling, and refuses any other. Literal keys would have made existing stores seem empty. Those have no record, and open by both spellings as before.

**Test.** `two_spellings_of_a_prefix_are_not_one_store` in `tests/tests/buckets.rs`.

**Cost.** One more request for each command on such a prefix.

**Found by:** the author of the earlier fix.
