# `shrink` waived the very assertion that had failed

**How it showed.** A program that no longer reached its `always` assertion passed the shrunk sweep.

**Cause.** `must_reach` was all or nothing.

**Fix.** It is a list of messages, in which `shrink` puts the one that failed.

**Test.** `shrunk_claims::the_assertion_that_failed_must_still_be_reached`.

**Cost.** If a fixed program gets there later than the shrunk `stop_time`, that must be raised.

**Found by:** an independent test of hunts and tools.
