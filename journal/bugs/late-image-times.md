# An image's times after 2242 became zero

**How it showed.** Such a file (K85) showed 1970.

**Cause.** Its time is in a PAX record, and only the header was read.

**Fix.** The record comes first.

**Test.** `a_time_that_only_a_pax_record_can_hold_is_kept`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K85).
