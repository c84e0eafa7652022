# A filter's errno of zero was traced as a failure

**How it showed.** The guest saw 0, and the trace said `-1 errno 0` (K85).

**Cause.** Every verdict of `SECCOMP_RET_ERRNO` was recorded as an errno.

**Fix.** Zero is recorded as a value.

**Test.** `a_filters_errno_of_zero_is_traced_as_success`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K85).
