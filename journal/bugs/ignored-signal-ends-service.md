# An ignored signal was taken to have ended a service

**How it showed.** A job ignored `SIGHUP`, and finished within a second of it. Its service was held down for good, which hid a server's failure, or failed a correct step.

**Cause.** Only the status and the time were asked.

**Fix.** A strike lists the processes to which its signal was delivered, and explains only their ends.

**Test.** `a_signal_that_is_ignored_explains_no_end` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
