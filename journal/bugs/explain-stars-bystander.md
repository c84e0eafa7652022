# `explain` starred a host that had nothing to do with the failure

**How it showed.** When one fault struck several hosts, the first by name got the star and gdb, and the others were not listed.

**Cause.** All strikes of the instant were starred, and then merged by time and text.

**Fix.** A star goes only to what was alone in its instant. Otherwise all are listed, the failing host is preferred, and the place is called
only the likeliest.

**Test.** `of_several_strikes_at_one_instant_none_is_starred` in `tests/tests/explain.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
