# `diff` called runs identical that moved different data (K76)

**How it showed.** They differed only in what was written to `/dev/null`, or passed by `sendfile` to a pipe that nobody read.

**Cause.** A call's hash covers what the kernel copies from or to the caller, and these copy nothing.

**Fix.** `/dev/null` and its kin read the data, up to any bad address, and `sendfile` and its kin hash what they move.

**Test.** `a_flipped_bit_changes_the_digest_and_diff_names_what_moved_it` in `tests/tests/tracing.rs`.

**Cost.** Such calls take time in proportion to their data. The digests of runs that make them change.

**Found by** the review that began this round of fixes (K76).
