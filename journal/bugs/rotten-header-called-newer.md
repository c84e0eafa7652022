# One rotten bit made a journal seem to be a later release's

**How it showed.** If the `1` in a journal's header became `3`, `5` or `9`, every command refused the store as written by a newer Tidelock, and no repair would touch it.

**Cause.** No checksum covers the header, and any higher digit was believed.

**Fix.** Those three numbers are never used for a format, and count as damage, in a bucket too.

**Test.** `a_flipped_bit_in_the_journals_format_is_repaired_and_a_later_format_is_left_alone` in `tests/tests/damage.rs`.

**Cost.** None.

**Found by:** an independent test of the fleet, by reading.
