# A long read from a full keeper never ended

**Found by:** the author of the fix for [a dead keeper](dead-keeper-stops-full-reads.md).

**How it showed.** While full keepers answered only reads, each call that took over 1.5 s was broken off and begun again.

**Cause.** A client leaves a keeper that doesn't serve, and took that state for such.

**Fix.** It stays with one that answers reads.

**Test.** `a_long_read_from_a_full_keeper_is_not_broken_off` in `tests/tests/keepers/disks.rs`.

**Cost.** None.
